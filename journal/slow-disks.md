# Slow disks and fixed timeouts

## Problem

Every timeout in the replica assumed a fast disk. The fault runs stalled disks completely or not at all, so they never saw it.
In-process clusters with an added fsync latency gave, before the change:

| condition | result |
|---|---|
| one of two survivors takes 1.2 s, and the leader is killed | no commit in 30 s. With 300 ms, one run took 4 s |
| the leader takes 700 ms | it still led after 30 s |
| every disk takes 2.7 s | no acknowledged write in 30 s: each write tripped the 2 s stall timeout |
| a follower needs longer to open a snapshot than the leader keeps its log | it was not ready after 30 s |

## Options

The alternatives were compared by reasoning; only the last was built.

| option | why not |
|---|---|
| longer timeouts | they slow every failover, and some disk is always slower |
| exponential backoff alone | it needs several failed terms to learn what one ping can say, and each term costs another slow fsync |
| timeouts that follow the slowest voter | one stalled disk would hold up a healthy majority for good |
| **timeouts that follow the fastest reachable majority** | chosen. Backoff remains from the fourth leaderless term, for peers that report no latency |

Pings carry the last and the running fsync. Elections use both, since the first slow fsync may be the vote itself. The stall
timeout uses only completed ones, or two stalled disks would excuse each other without end.

Raft's own election timeout also ends a vote, so followers no longer tick Raft at all (failover.md).

A leader hands over when two consecutive fsyncs take over four times the fastest ready voter's plus 25 ms, for a second. The ratio
keeps replicas that share one overloaded disk from passing the leadership around, and the constant does the same for fast disks.
The ratio later proved insufficient, and slow-leader.md describes the rule that replaced this one.

## The repeated download

Pausing compaction during the export was not enough, because opening the download comes after it. The follower now reports the
snapshot's index until it is ready, and every peer keeps its log from there. Reading the code showed a second loop: the leader
offered its newest state, which a follower that had just recovered from another peer would always accept. It now offers the
oldest state that its log continues, which such a follower declines.

## Connecting

One second covered name resolution and both handshakes. A longer limit delays the first connection after a partition, because TCP has
backed off by then. So one attempt gets 30 s, and attempts of one second run beside it.

## Arbiter time

During a hash mismatch the leader only withheld its own time entries. Any other entry, such as a backup's, still carried the running clock.
The clock itself now stops. A wrong guess was that a nearly full disk had the same fault. The test passed before the fix, because one write
that waits for space holds back all others, so the fix was removed again.

The leader read the clock before it handled its inbox. After a preemption, an entry got a time from before its submission, and its
window was that much shorter. This fits the one `window` violation that a fault run showed on a saturated machine.
