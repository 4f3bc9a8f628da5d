# A replica without a majority kept executors on old rules

**Found.** A model that tested the services' records found it. After a rolling restart all executors polled one replica,
whose disk then filled up. They missed a rotation of their keys, and a dispute never ended.

**Cause.** The executor called only `getConfig`, a local read that such a replica answers, so its client never failed
over. The sealer of an OP Stack chain returned before its first linearizable read if the old rules named a key it lacked.

**Fix.** The executor reads the summary first, and requires rules of at least that version (`ReadCurrentRules`). Without
a majority it takes local rules only if they are newer than its own. The sealer reads the summary first too.

**Test.** `TestExecutorLeavesAReplicaWithoutAMajority` fails without the fix. The sealer's order has no test.

**Cost.** Each executor makes four linearizable reads a second.
