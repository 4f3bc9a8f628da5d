# An executor sent a guest no heartbeat while it checked the bond

A model that reviewed the tests saw that an op-geth test repeated a guest's call without bound after "no heartbeat".

**Cause.** The executor read the guest's account before it started the job, and only a job sent heartbeats. If the replicas took
a second, the guest abandoned a working executor. The original failure was not recorded in detail, so a lack of CPU may have
contributed to it.

**Fix.** Heartbeats without a stage cover that read. A prover does not count them as the start of the job. The op-geth test
makes each call once again.

**Test.** `TestGuestGetsHeartbeatsWhileItsAccountIsRead`, which failed without the fix.

**Cost and limits.** None. The op-geth tests still run one at a time, because each needs more than its share of the cores.
