# One replica's false list of revoked certificates was permanent

**Found.** A model that reviewed the faulty-host promises found it by reading (also listed as KD38). A test with three
unconnected replicas, of which one has a revocation, shows it: the executor refuses that prover for good.

**Cause.** Executors and rollup nodes merged every list that any replica reported into a stored one. Provers took the
list of whichever replica they read their rules from.

**Fix.** All three use `connect.Revocations`. A new serial number is checked with a linearizable read on each configured
replica. A majority makes it permanent or discards it. Without a majority it is in force and stored, and is checked
again until one answers, so that one reachable replica still suffices to revoke.

**Test.** `TestExecutorKeepsOnlyRevocationsThatNoMajorityContradicts` fails without the fix.
`TestExecutorKeepsAConfirmedRevocationThatARestoreHasLost` guards the permanence. Provers and rollup nodes have no test
of their own with a faulty replica.

**Cost.** A revocation applies about 100 ms later, and up to 1 s more if no majority answers. Executors have a new file,
and rollup nodes a new key. The lists of the third release count as confirmed.

**Attempts and limits.** Requiring a majority was rejected, because a service that reaches one replica would then admit
a stolen certificate. A faulty voter that becomes the leader can still commit a revocation, as it can any entry.

**The bridge** had the same defect in its record, which a restore applies. It now checks new serial numbers in the same
way, stores the undecided ones as `unconfirmedSerials`, and checks those every 5 s.
`TestRecordKeepsOnlyRevocationsThatNoMajorityContradicts` failed before that.
