# A leader whose entries reached no follower stayed the leader

**Found.** A model that tested clients' histories under network faults found it. Packets of over 1,400 bytes from the leader
were lost. No write committed in 45 s, and every replica stayed ready.

**Cause.** Heartbeats and their responses are small, and satisfied Raft's quorum check and the followers' election timers.

**Fix and cost.** Those of [path-mtu-window](path-mtu-window.md), which is the same fault in the other direction.

**Test.** The case "from the leader" of `TestLeaderBehindAPathMTUBlackHoleIsReplaced` fails without the padding.

**Attempts.** Stepping down while entries stay uncommitted was rejected by reading. Slow links cause that too, and the same
voter has the longest log and could win again.
