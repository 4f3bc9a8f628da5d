# A non-voting replica could not prove the loss of a write that it had just acknowledged

**Found by** a model that tested changes of members. A non-voting replica acknowledged a deposit, and the leader died at once.
The leader returned on an earlier volume beside a lagging voter, ignored the report of its rollback, and all replicas lost the deposit.

**Cause.** A voter believes such a report only with its own MAC of the lost progress. [The fix for voters](quorums-2.md) put
the leader's durable index into appends and heartbeats, but the MAC still came only with pings, 100 ms apart.

**Fix.** Those messages also carry the MAC if they go to a non-voting replica. That replica keeps the furthest evidence of a boot,
so a delayed answer to a ping does not replace it. The field `Context` was rejected, because a heartbeat uses it for reads.

**Test.** `TestNonVoterThatHasCommittedAnEntryHasEvidenceOfIt`.

**Cost.** 36 bytes in each such message, in a field that Raft and earlier releases ignore there. A leader with non-voting
replicas computes one MAC for each new durable index in its Raft loop. The effect on latency was not measured.
