# Tests that failed now and then

Full runs of `.ci/run`, and repeated runs on saturated cores, found these. None was a defect of the product.

**`TestBondedAgentConnectsAndSettlesWhilePublicHandshakesWait`** waited for 500 queued handshakes behind a limit of 1 Mbit/s.
Loopback clients are exempt from that limit, so a queue formed only while the dialers outran the server. Its listener now
reports another host's address, so the limit applies as the test's comment said. No assertion changed.

**`TestClientsThatDoNotReadAreEvicted`** sampled the held memory every millisecond, and once saw 3.8 MB against 3 MiB. A response
exists before it is counted, and `AddHeldBytes` counts it and then evicts, so a sample can fall between the two. Evicting first would
change only the counter. The test now requires the limit once the evictions are done, and within 20 s instead of 60 s: after 30 s the
write timeout alone would close the connections. It admits the clients one at a time, and every sample must be within twice the
limit. `TestBurstOfClientsThatDoNotReadIsEvicted` admits all at once, and allows three times the limit.
Package connlimit's tests check the limit at each return of `AddHeldBytes`.

**`TestRecentCopyWrittenOverACrashedNodeCountsTowardNoMajority`** copied a running node's segment before the log's bounds. After a
write between the two, the node refused the copy as damaged instead of as a copy. The bounds are now copied first.

**`TestRollingUpgradeFromTheSecondRelease`** once failed with "no connection yet". It reads each replica in a single attempt, which by
design doesn't wait for a slow handshake. It now connects first. A failed dial or read still fails the test.

It failed again with "has not caught up with a majority". The first suspicion was a stalled applier. Sampling showed a backlog instead:
on shared cores, a replica with the race detector applied about 45 entries a second, while the earlier release's replicas, which lack
the detector, accepted 60 to 95. Its reads took 0.6, 0.8, 1.4 and 2.9 s in turn, and it leaves service at 3.85 s. With five tests at
once on eight cores, the upgrade from the third release timed out in three of three runs. Both rolling upgrades now run alone, with the
same workload, and allow that one error for 20 s after the load. A model that checked the change rejected a first version, which allowed
any error until the test's timeout. The cost is that these two tests no longer meet contention.

**Tests on a simulated clock crashed the race detector.** Go 1.26 fires a bubble's timers on several threads with one context of the
detector (go.dev/issue/78156 reports such a crash). The simulations of package witness crashed in 16 of 88 runs, and those of package
agent in 3 of 19. `clocktest.RunTest` runs a bubble on one processor, and they then crashed in 0 of 81 and 0 of 19. The five packages
that fire the most timers use it. The detector still sees their races, but they get fewer interleavings.

**`TestDrillStolenExecutorKeyForgesAValidityProof`** failed when the honest prover convicted the claim before the test had forged its
proof. The provers are now suspended between the two submissions.

**`TestRestoreFromStaleBackupAgreesWithTheBridge`** tried to dispute each epoch in turn, and on saturated cores never caught up with
their resolution. After a miss it now takes the next epoch to be sealed.

**`TestBurstOfClientsThatDoNotReadIsEvicted`** waited for one call per client, but a client can be evicted before its first call. It now
waits for each client's first byte or eviction, and samples the memory meanwhile.

**`TestBridgeOfTheFirstReleaseMigratesAndIsImported`** claimed at a new bridge before that had read the claim's root. It now waits for it.

**The expected failure of history-4** depends on a race, but was listed as certain. It passed once, which failed the run.

The first guess was that all were caused by saturated cores alone, and `scripts/test` was changed to run fewer packages at once.

## Two failures at d0b2bb1a

That commit passed `.ci/run` once, and then failed it on another machine in two jobs.

**`TestL1RestoreOfABackupThatLacksRootsOnL1` found a data race.** The vault published the address of its list of finalized deposits, and then shortened that
list. For one round it therefore refused to attest deposits that it had read. The new assertion in `TestDepositFromL1ToItsPayout` fails without the fix,
with no race needed.

**`TestTimelineBlamesALostMajority` waited until its timeout, while epochs kept settling. Its cause is not confirmed.** The excerpt had lost the assertion.
I found one way to that symptom by reading: a kill between the creation of an epoch's record and its first write leaves an empty file, and the restarted
replica then never recorded that epoch. The test kills two replicas at about the time when they create that file. That is fixed, with a test that failed
first. But the window is short, and the old program did not show the symptom again: it passed 56 repetitions. Three others failed on cores with a load
average of over 100, two of them on the page of delays that is described below, and one because its start took 80 s. A replica that never became ready,
or a bridge that stopped paying, would have looked the same. The next failure will print which wait it was.

## A search for rare failures, with 260 jobs

About every second complete run failed, each time in another test. Nine cores of a shared machine therefore repeated the tests for 70
minutes, with two to ten times the load that the jobs' reservations allow. A run without the race detector needs a third of the CPU time,
but loses the scheduler's random order. An overlay that sets `randomizeScheduler` in `runtime/proc.go` restored that.

| Tests | Runs | Failures |
|---|---|---|
| End to end, with the race detector; each of the 165 at least once | 462 | 2 from starvation |
| End to end, without it | 369 | 5 from one cause, and 1 from starvation |
| Whole packages with the race detector, each repeating its tests one to five times | 45 | 0 |
| Whole packages without it; among them `consensus` 25, `replica` 26 and `rollup` 7 times | 320 | 1 from starvation |
| The three fault runs, on CPUs of their own | 6 | 0 |

**The timeline tests looked for their epoch on the first page of the list of delays.** It leaves that page after 25 later epochs, which
take 25 to 50 s. That failed `TestOpStackTimelineBlamesAMissingSealer` once, `TestTimelineBlamesASlowWorker` three times and
`TestTimelineBlamesTooFewSlots` once. The check now follows the pages. A copy that first waited for 27 more epochs passed, and so did 16
of 16 later runs of the timeline tests.

**Starvation** needed no change. `TestRollingUpgrade` reached the search's own timeout of five minutes in its last audit, and `rollup` that of
eight minutes. `TestTimelineBlamesTooFewSlots` got a fifteenth of a core for its proofs. In
`TestNoSingleKeyPaysOrBlocksAWithdrawalAndACrashLosesNone` a replica left a copy of a submission unanswered, so the client reported
`outcome_unknown` instead of the other copy's rejection, as documented.

**The remaining calls of `synctest.Test` became `clocktest.RunTest`,** except in package `admission`, whose tests choose their number of
processors. This is a precaution. I suspected `TestUploadsThatTimeOutLeaveTheRateToTheOthers`, with the timers of 1,000 goroutines, but it
crashed in 0 of 15 runs on four processors.

**No second data race appeared.** The one in the vault wrote a variable after publishing its address. A scan of the syntax trees looked for
every local variable that is written after an atomic store, a send on a channel, or its capture by a goroutine. Of its six findings, only
that one was a race. The scan does not follow aliases, so I also read the new code of the recorder, the archive, the signers, the transport
and the client, and found nothing.

These counts exclude only frequent failures. A test that fails once in 100 runs would probably have passed all of its four or five.
