# A witness refused a revoked certificate instead of reporting a rollback

**Found.** A model that tested clients' histories under disk faults found it. A voter started from a volume snapshot whose
certificate had since been revoked. It formed a majority with a lagging voter although its witness was reachable, and an
acknowledged deposit was lost.

**Cause.** The witness refused the certificate before it read the handshake, and the caller counts a refusal as an answer.
The refusal of a release that lacks the rule version, which a snapshot can restore too, also preceded the comparison.

**Fix.** In both cases the witness reports a rollback in place of the refusal. It records no boot for such a caller, and
accepts no Raft message from it. Callers of earlier releases understand the report, but the witness needs this release.

**Test.** `TestWitnessReportsARollbackToARevokedCertificate` and `TestRefusedCallerGetsNoStreamAndRecordsNoBoot` fail without
the fix.

**Cost.** The holder of a revoked replica certificate can learn the boot count, term and index recorded for its name.

**Attempts.** Stopping at any voter's refusal was rejected, because one faulty voter could then block every restart.
