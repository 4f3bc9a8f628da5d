# Replacing a slow leader, but not in a group that is slow everywhere

## Problem

The earlier rule (slow-disks.md) compared the leader's fsync with the last one of the fastest voter. It failed in both directions.

- In a CI run, two voters on one overloaded disk passed the leadership back and forth three times in 6 s. The assumption was that voters
  with a shared bottleneck have similar latencies. That holds for the average, but single fsyncs differ by a factor of hundreds.
- A leader with a round trip of 0.8-1.4 s kept its role, while two followers were 1 ms apart. Heartbeats still arrived, no read was
  confirmed in time, and all three voters refused clients. One of 20 epochs resolved.

The promise `delay_bound` limits the solutions. A stalled leader stops log time after 1 s, and the fault runs stall one leader after
another. So a plain rate limit, or a memory of which voters have been slow, would break that promise. Both were rejected by reasoning.

## Design

One detector, `slow_leader.go`, serves both Raft groups and both resources.

| | disk | links |
|---|---|---|
| the leader's latency | its running fsync | the time in which its pings reach a majority |
| the reference | the fastest ready voter's fsync | the fastest voter's time to a majority without the leader, plus its fsync |
| much slower means over | 4 × reference + 25 ms | 4 × reference + 100 ms |
| limit of the summed delays | 500 ms | the election timeout |

The sum is a leaky bucket, so one stall, a constant delay and an intermittent one all fill it. Three things keep the leadership in place.

1. **Backoff.** Each transfer multiplies the limits by 8, up to 256 s, and the successor inherits the count in `MsgTimeoutNow`. Five
   healthy seconds reset it. This also covers slowness that follows the role, such as a link that replication saturates.
2. **A memory of the majority's disks.** One stall of 500 ms is exempt from the backoff, unless a majority of the voters has had fsyncs of
   over 125 ms at the same time. That memory lasts up to 40 s. A minority's faults never set it.
3. **The successor checks a claim about links.** It campaigns only if its own current round trip is much shorter than the leader's.

Raft abandons a transfer that the successor has not acknowledged within an election timeout, which a slow link cannot meet. There the
leader sends `MsgTimeoutNow` at once. That is safe, because the message only starts an ordinary election.

## What failed

Counts are from simulated runs with random fsync latencies of 5 ms to 2.3 s on every voter, for 50 s. The earlier rule made 5-13 transfers.

| attempt | result |
|---|---|
| the majority's peak only as a second reference, with a half-life of 10 s | up to 5 transfers. Slow fsyncs overlap only partly, so the shared peak is far below each voter's own. It is now a flag too |
| the count belongs to the term that the transfer starts | a second transfer, after the election on slow disks had needed another term and had another winner |
| a transfer from a failed disk overwrites the count | 3 changes in 1 of 192 runs |
| the backoff ends after 5 s with an empty sum | the majority's peak kept the sum empty while the leader was slow: a third transfer in 3 of 32 runs with a slow role |
| the leader waits for a status that is newer than the delay, instead of item 3 | correct, but writes stopped for 2.77 s at a round trip of 1.4 s, because that status crosses the slow link |

## Results

On simulated time, with three and five voters and the default election timeout (`slow_leader_test.go`, which keeps
only one case with five voters and some shorter faults, to save CPU time):

| fault | before | after |
|---|---|---|
| every disk takes 5-950 ms at random, for 40 s, also with two voters | 3-13 leader changes | 1 in 237 runs, 0 in 3 |
| whoever leads has fsyncs of 200 ms, for 30 s | 20 transfers | at most 2 |
| the leader's round trip steps to 0.2 s | each write takes 0.4 s | replaced; the slowest write takes 0.40 s |
| it steps to 0.9 s | no write in 6 s | 0.94 s |
| it rises to 1.2 s in 4 s | writes stop | 0.35 s |
| it rises to 1.4 s in 0.5 s | no write in 6 s | 1.31 s |
| it is 0.4 s during half of each second | the leader stays | replaced; 0.65 s |
| one follower's links, or all links, are slow | no change | no change |

With real processes and an epoch every 2 s, 20 of 20 epochs resolved beside a replica at 1.2 s, and 19 of 20 beside a rollup node at 2.2 s.

An attempt to reproduce the first problem on a real disk failed. Four threads that wrote and synced files beside a cluster raised the
slowest fsync only to 0.39 s, and neither version changed its leader in 75 s.

`arbiter-bench chaos` ran on four cores of a busy machine, and every run passed:

| seed | faults | transfers before | transfers after |
|---|---|---|---|
| 4082 | `stalled_disk`, `delay` | 9 | 8 |
| 120001 | stalled and slow disks, delays, pauses, partitions, transfers | 5 | 5 |
| 120003, 120004 | all | not run | 3 for disks, 6 for links |
| 120005 | all, with an upgrade from the earlier rule | not run | 1 for disks, 3 for links |
| 120007, 120008 | all | not run | 4 for disks, 5 for links |

None of its faults slows a link enough for this rule. The transfers for links that we looked up coincided with partitions and pauses.

So seeds 120011 and 120012 ran with a temporary fault that raised a minority's round trip to 0.2-1.4 s within 0.2 s, nine times each and 6 s
apart. Both passed. Another voter led 0.93-1.41 s after each of the 13 faults that included the leader, and the slowest resumption took
1.24 s. Their first runs failed `minority_refusal`, because the fault wrongly declared the slow members isolated. The fault is not part of
`arbiter-bench`: combined with the others it would add leader changes to a window, and those can already exceed `delay_bound`.

## Limits

- A leader that is cut off or paused for over an election timeout also logs and counts a transfer, although the followers' election
  replaces it.
- A second slow link within 5 s of a transfer is tolerated for eight election timeouts. If the round trip is below one election timeout,
  further ones are tolerated for longer.
- For up to 40 s after a majority's disks were slow, only the first stalled leader hands over after 500 ms. Later ones do so at the
  stall timeout, which is at least 2 s.
- Loss, bandwidth and CPU count only as far as they delay pings, and none of them was tested. A slow applier is not detected.
- A member of an earlier release reports no round trip, so it never succeeds a leader because of slow links.
