# A certificate waited for voters that were cut off

**Found.** `scripts/chaos-seeds 2 1` broke `delay_bound` by 171 ms. Two of five voters were cut off, after an earlier
change of the members.

**Cause.** `Certify` waits up to 300 ms for the majority of each earlier set of signers that the reachable voters can
form. A voter counted as reachable until its ping timed out after 1.5 s. In the history, epochs resolved at 57.191 s and
57.232 s, and their roots arrived after one and two such waits, at 57.492 s and 57.797 s.

**Fix.** A voter counts only if it has answered within the last 300 ms.

**Test.** `TestCertificateDoesNotWaitForASilentVoterOfAnEarlierSet` fails without the fix.

**Cost.** At round trips above 200 ms, a client with old signers may have to ask again.

**Attempts and limits.** The first guess was the clock of replication-1.md. The history shows that it lost only the
540 ms of the failover, which the checker excludes, and about 115 ms around two earlier faults. A root that resolves
within 300 ms of a partition's start still waits once.
