# Replacing a slow leader, but not in a group that is slow everywhere

The design in the first part was replaced before its release. [The second part](#probes-along-the-path-of-an-entry) has today's.

## Problem

The earlier rule (slow-disks.md) compared the leader's fsync with the last one of the fastest voter. It failed in both directions.

- In a CI run, two voters on one overloaded disk passed the leadership back and forth three times in 6 s. The assumption was that voters
  with a shared bottleneck have similar latencies. That holds for the average, but single fsyncs differ by a factor of hundreds.
- A leader with a round trip of 0.8-1.4 s kept its role, while two followers were 1 ms apart. Heartbeats still arrived, no read was
  confirmed in time, and all three voters refused clients. One of 20 epochs resolved.

The promise `delay_bound` limits the solutions. A stalled leader stops log time after 1 s, and the fault runs stall one leader after
another. So a plain rate limit, or a memory of which voters have been slow, would break that promise. Both were rejected by reasoning.

## The first design, at 788505b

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

## Limits of the first design

- A leader that is cut off or paused for over an election timeout also logs and counts a transfer, although the followers' election
  replaces it.
- A second slow link within 5 s of a transfer is tolerated for eight election timeouts. If the round trip is below one election timeout,
  further ones are tolerated for longer.
- For up to 40 s after a majority's disks were slow, only the first stalled leader hands over after 500 ms. Later ones do so at the
  stall timeout, which is at least 2 s.
- Loss, bandwidth and CPU count only as far as they delay pings, and none of them was tested. A slow applier is not detected.
- A member of an earlier release reports no round trip, so it never succeeds a leader because of slow links.

# Probes along the path of an entry

## Problem

The third limit above weakened a promise, and the second and fourth left faults uncovered. New tests on simulated time failed on
788505b for a second stalled leader, a second leader with slow links, low bandwidth, a starved Raft loop and a slow applier. Loss passed.

## Options

Only the last was built. The others were rejected by reasoning.

| option | why not |
|---|---|
| a detector for each further resource | each needs its own reference and tolerance, and the next resource is missed again |
| followers time their own proposals | there is nothing to compare with, so a cluster that is slow everywhere looks the same. An idle one has no samples |
| the leader judges itself by its commit latency | its view and its `MsgTimeoutNow` cross the slow link, and a starved leader does not run |
| credit a leader for the bytes that it delivers | under an open-loop load, a delayed link delivers as many bytes as a saturated one |
| **every voter probes every voter, and a majority of the followers decides** | chosen |

## Design

A probe travels on the connection for entries, and passes the target's Raft loop, log writer and applier (`probes.go`). It names no
resource. Each follower compares the leader's latency with that of the fastest majority that has itself and not the leader. Time in which
the leader is over 4 × that + 100 ms fills a leaky bucket, and at 400 ms the follower complains. Once a majority complains, all ignore that
leader for one election timeout, and the ordinary election follows. A single follower can therefore cause no change, and a group
without a faster majority has none, which includes two voters.

The backoff, the memory of the majority's disks, the successor's check and the majority's round trip in the status are gone. One memory
remains, because no measurement tells a leader that its role saturates from a faulty one: only a replacement shows it. If a successor is
replaced without having been fast for 0.5 s, delays count only beyond 1.5 times its latency, for 30 s or until a leader has been fast for 5 s.

## What failed

With random fsyncs of 5-950 ms on three voters, these are the mean replacements in 200 s of continuous writes:

| step | replacements |
|---|---|
| the reference is the majority's peak of the last 400 ms | 15-19 |
| an empty entry at each tick of a suspicion, so that idle disks show their speed, and a much slower majority empties the bucket (measured together) | 1-2 |
| also a probe at each tick of a suspicion | 1.5-1.7: no gain, removed |
| the reference covers the leader's whole wait, without limit | 0-0.2, but a stall that overlaps a slow majority would last 2 s |
| the same, up to 800 ms | 0.25-0.5 |
| and random intervals between probes | 0.17 |

Adding the reference's spread to it gave 0-0.2 too, but would delay every replacement on a busy machine. Sparse writes seemed to resist every
variant, with 3-6 replacements in 150 writes. That experiment was wrong: it froze the latencies between two writes, which made real faults.

| failure | cause | change |
|---|---|---|
| A sequencer that ran for 10 of every 200 ms kept its role for 20 s, in both fault runs | probes at a fixed 100 ms met the stall in one phase, and waited only 100 ms | random intervals. `TestPeriodicStallsAreFoundInEveryPhase` failed in two phases of four |
| With fsyncs of 200 ms on whoever leads, 3-6 replacements in some runs | the memory held a momentary latency; the former leader's slow answers made its successor look fast; and 500 ms of sparse writes can look fast by chance | it holds the peak, compares with the ping's round trip too, and lasts 5 s. 240 runs then had at most 2 |
| A starved sequencer again kept its role for 20 s | one follower's own link still suffered from the previous fault, so it alone saw two slow leaders in a row, and set the memory to 3.5 s. That lasted while the leader was slow | a dismissal has only what all complaints agree on, and the memory ends after 30 s |

## Results

On simulated time, the slowest write on a healthy follower, measured before the intervals became random:

| fault of the leader | first design | probes |
|---|---|---|
| a round trip of 0.2, 0.6 or 0.9 s | 0.40, 0.78, 0.94 s | 0.40-0.46 s |
| it rises to 1.4 s in 0.5 s | 1.27-1.31 s | 0.44-0.46 s |
| each of six leaders stalls, 2 s after all disks were slow | one still leads after 650 ms | each is replaced within 650 ms |

`growth_slow_leader_link_stops_settlement` resolved 20 of 20 epochs, and 19 of 20 with the sequencer. A run under the combined attack on
six cores, which was starved for 5.2 s, replaced no leader.

[performance.md](../docs/performance.md#a-slow-leader) has the comparison with etcd at peak load. It has no slow applier, because neither release
program can be given one. A round trip of 1.2 s costs etcd over 99% of its throughput for as long as it lasts, and the arbiter one stall of 0.53 s.

`chaos --faults` with only the nine slow faults passed seeds 1 and 3 on four cores, 70 s each. The slowest resumption took 0.51 s. These are the
seconds from the start of a fault to the next election, for sudden, gradual and intermittent faults together. A gradual one rises for 3 s.

| fault | replicas | rollup nodes |
|---|---|---|
| latency | 0.8-1.2 | 0.6-0.9 |
| loss | 0.5-1.3 | 0.6-2.1 |
| bandwidth | 0.5-1.9 | |
| disk, applier | 0.4-1.0 | |
| CPU | 0.6-3.5 | 0.6-12.4 |

The CPU fault delays a write by at most 190 ms, which is barely over the tolerance once the followers' own latency counts four times.

## The intermittently slow disk

With one voter down and every second fsync of another taking 3 s, 18 of 30 submissions had been refused on a busy machine. Six busy loops on
the same core did not reproduce it in three runs. The count is that of one election: accepted writes take 3 s each, and refused ones 0.2 s.
The leader stepped down whenever the slow follower was silent for an election timeout, and the election then needed that follower's fsyncs.

| cause of the silence | 869c424: refused, elections | now |
|---|---|---|
| the follower gets no CPU for 1.8 s | 34, 1 in both runs | 5, 0 |
| its first slow fsync counts as a stall, so it drops messages | 54-55, 2 | 1, 0 |

A leader now keeps its role through a silence that is shorter than one fsync of its majority. Which of the two causes the original run had is
unknown. A wrong guess was a transfer to the slow follower after a slow fsync of the leader: injecting those caused no election.

## A frozen host

`--lose-host` freezes its processes, so no connection closes, and the followers wait for `election_timeout`. In four runs on six cores the
worst honest acknowledgement took 501-525 ms, the worst read 622-755 ms, and a new connection 253-255 ms, which is the client's hedge delay.
The target of 250 ms needs both timers below about 200 ms. The probes could replace a silent leader that early on a local network. We left it:
every pause of that length would then cost an election and part of the [time credit](bugs/KD40.md), and `election_timeout` would no longer
mean what its operator has set. [Both timers now adapt](failover.md#a-timeout-that-follows-the-measured-delays).

## Slow members in CI

Seed 1 with `--slow-members` ran seven times on four cores of a machine with a load average of 50 to 100, and passed six times. A healthy
member led within 4 s, except after a starved sequencer: that took up to 11.5 s, and the run aborts at 20 s. Its stalls of 190 ms
are barely over the tolerance on a busy machine, so that limit would be flaky. CI therefore skips the two CPU faults, whose unit tests run on
simulated time. With the other seven, five of five runs passed, in about 100 s each. No limit changed.

The failed run shared its four cores with two more fault runs, and was starved for 29.6 s. It broke `resumption`, `delay_bound` and
`recovery`. The last is worth a look: a wiped voter needed 18 s to download a state of under 24 MB. The guess is that the transfer's window
takes the delays of scheduling for a queue, and stays near its 32 KB. [A simulation confirms it](three-regions.md#tests-of-the-adaptive-timeout-and-of-hedging).

## Limits

- A delay of under 100 ms is tolerated, since the promises call a round trip of 80 ms healthy. A probe measures queues and not the
  transmission of a large entry, so one writer of 16 KB on a link of 64 KB/s kept its leader, at 275 ms a write.
- Stalls are tolerated if each is under 400 ms and they cover under a tenth of the time.
- Bursts that saturate any leader's link for 400 ms, with pauses of over 0.5 s, can each cost one replacement.
- After two leaders in a row were slow from their election on, a stalled third one is replaced after about 1 s, and a merely slow
  one after 30 s. So slowness that follows the role costs one replacement in 30 s.
- A leader of an earlier release is not judged. Beside followers of an earlier release, a leader hands over only if its own probe is late.
