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
