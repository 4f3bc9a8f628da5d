# Peers without a vote ended a restarted voter's wait for its witnesses

**Found.** A model that read the fix of [ledger-2](ledger-2.md) suspected it, and two Go tests confirmed it. No loss
was reproduced with separate processes.

**Cause.** `hasMajorityContact` counted every peer that answered pings and had no non-voting certificate. That included
suspect voters, learners and the rollup's followers. A rolled-back voter that reached only such a peer asked its
witnesses while they were unreachable, and could later vote before one of them had answered.

**Fix.** A peer counts only if it runs Raft and is a voter.

**Test.** `TestSuspectPeerCountsTowardNoMajorityContact` and `TestUnsignedLearnerCountsTowardNoMajorityContact` fail
without the fix.

**Cost.** The wait of up to 800 ms for a silent witness now begins when an intact voter returns.

**Attempts and limits.** Learners and followers still count toward the majority of a peer that is ahead, because that
peer may know of their promotion. A first draft excluded those that were not ahead themselves. By reading, three of five
voters would then never have elected a leader if two of them had missed the promotion of one of the two.
`TestLearnerThatIsAheadIsNoMajorityContact` is expected to fail. A fix needs each peer to report whether it is a voter in its own
membership, which is a change of the start's safety rule and of the ping, and was not attempted so close to a release.
