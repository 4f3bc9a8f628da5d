# Two forks were served at once

**Found.** A model that tested replication found it. After an undetected rollback, ready replicas counted 31, 2 and 2
deposits, and a write committed on one disk.

**Cause.** The hash histories had no common index, so nothing was compared. Raft answers an append below its commit
index with that index, which the leader took for an acknowledgement.

**Fix.** A replica serves only after its hash is confirmed. Pings also compare the terms of committed entries. A
follower ignores a leader that contradicts one, and a leader ignores an acknowledgement beyond its log. The hash of a
boot that was reported as rolled back decides nothing. The published state can now fall to the majority's lower index
after a recovery.

**Test.** `TestLongerForkIsReplacedFromTheMajority` and `TestForkedFollowerCountsTowardNoCommit` fail without the fix.
In the original case and its control, no replica serves: one is rolled back, and the other two disagree.

**Cost.** A replica is ready up to one ping (100 ms) later. A fork without a majority of intact voters needs `arbiter
restore`.

**Attempts and limits.** A longer fork whose last term equals the leader's is unready, but is replaced only once the
majority reaches its index.
