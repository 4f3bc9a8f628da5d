# A repeated `member remove` failed, and left the certificates valid

**Found.** A model that reviewed the tests saw that they discarded the removal's result. A model that tested the core
showed it on real processes, by dropping the answer (records-2).

**Symptom.** After an unknown outcome, the repetition failed with "the cluster has no member". The replica was removed,
but the command revoked and recorded nothing.

**Fix.** An absent member counts as removed if the command has seen it, or if the directory has a replica certificate
of that name. The command then revokes and records as usual. A misspelled name still fails. `certificate revoke` now
also repeats its request during an election.

**Test.** `TestRepeatedRemovalRevokesTheRemainingCertificates`. The replica's tests assert the removal's result again.

**Cost.** One more request. Removing an instance that was never added revokes its certificate.

**Attempts.** Making the replicas accept any absent name was rejected: a typo would report success. The first fix
confirmed the absence with a second `List`. A model that tested it cut off the first `--peer`, whose stale list still had
the member (relays-3). The command now relies on the refusal alone, which follows a read barrier.
