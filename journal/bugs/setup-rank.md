# Setup calls of bonded identities outranked another client's status calls

**Found.** `TestBondedFloodOfEveryKindDoesNotDelayAnotherBondedClient` failed in 3 of 12 runs with `GOMAXPROCS=2`, always
for `KindStatus`. The median wait in simulated time was 1 ms on 8 processors, 29 ms on 2 and 163 ms on 1.

**Cause.** An authenticated session's `KindSetup` jobs go to the queue of `KindStatus`. They counted as handshakes when
they were ranked, and so lacked the offset for their network's pending jobs, which every other job of that queue has.
An honest client in the same network waited until each unused identity had been served once. Whether that round was over
when the test measured depended on how two schedulers happened to divide their shared budget.

**Fix.** The offset depends on the job's queue (`getQueueKind`). The intermittent test is unchanged, and passed 300 of
300 runs with `GOMAXPROCS=2`.

**Test.** `TestSetupCallsOfUnusedIdentitiesDoNotOutrankASmallerStatusCall` fails without the fix: the honest job is the
last of 129.

**Wrong guess.** The test's limit seemed to assume 8 processors, but only one kind's wait grew faster than the budget fell.
