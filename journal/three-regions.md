# Five voters in three regions

## The question for real machines

Do five voters that are 80 ms apart keep every promise under the combined attack, while the leader's region is slowed, then cut off, and
finally every disk is lost? One machine cannot answer that: the load needs more cores than it has to spare, and a proxy's delay hides TCP.

`scripts/regions.sh` ran on five voters with 4 cores each (node-1 and 2 in region a, 3 and 4 in b, 5 in c), and a coordinator with 8.
Region a had a round trip of 1,200 ms for 18 s, and was cut off 25 s later.

## The first run failed

| recovery | measured | limit |
|---|---|---|
| the leader's region slows down | **2.43 s** without a write, and the election after 4.3 s | 2 s |
| the slow region is a minority of followers | **7.25 s** without a write | 2 s |
| the leader's region is cut off | 1.89 s | 2 s |
| the archive's lag | 3 ms; 5 acknowledged proposals were lost | 1 s |
| `arbiter restore` | 7.2 s | none |
| the first write after the restore | 1.29 s | 2 s |
| the final reads | **not finished** | 60 s |

It acknowledged 206,115 writes. The coordinator was starved for 14 s in all, which was the first suspect, and no cause.
Six network namespaces with a delaying router, on seven shared cores, reproduced the second and the last failure in the first attempt.

## A slow follower stopped the leader

node-3 led, answered pings throughout, and yet sent no heartbeat for 11.7 s. So only its Raft loop stood still. With a temporary log line, the
namespaces showed iterations of 1.3 and 1.7 s, of which 99% were 352 and 374 reads of the log.

After a reconnection, Raft does not know a follower's last index. Until an append is answered, it repeats that append, of up to 1 MiB, for each
response to a heartbeat. Every linearizable read causes a heartbeat, and the slow link delivered hundreds of responses at once. The follower
was behind the 32 MiB of cached entries, so each cost 4.5 ms of reading and decoding. The copies then queued on the slow link.
The other two healthy voters could elect nobody without node-3, and waited until region a was fast again. When node-3 woke, it was such a
follower itself, which is the likely reason that its successor was replaced as slow.

| option | why not |
|---|---|
| read the log outside the loop | The library reads synchronously, and the copies would still fill the link. |
| let the storage return a placeholder entry, and remove it before sending | No read at all, but the library would be given a false log. |
| fewer heartbeats for reads | It delays every read, and only divides the cost. |
| **such a follower's responses count once in 100 ms, and a repeated append has no entries** | Chosen: `append_limiter.go`. |

On simulated time, a follower that lacked 0.95 MB at a round trip of 400 ms was sent 17.3 MB before, and 1.6 MB now, with all other traffic.

## The connections flapped

A ping had 1.5 s. One that waits for a congestion window takes two round trips, or 2.4 s, so the connections were replaced every 4 to 6 s. New
ones start with the smallest window, and each reconnection led to the repeated appends above. The timeout is now 1.5 s plus twice the last
ping's duration, and at most 4.5 s. A link that was fast until it was cut is still replaced after 1.5 s.

## The election lost its race with the old leader

When the delay rises by 560 ms, the leader is silent for that long, and is then heard again. The timeout is 500 ms. So the election starts just
as the old leader returns, which the tests had missed: five voters had been tested only without a distance between the healthy ones. And the
election needs all three of them, so only the longest log can win.

| cause | change |
|---|---|
| A silence reset the sum of the leader's delays. A dismissal that followed then took each follower for a slow one, and postponed its campaign. | Only a new term or a dismissal resets the sum. |
| A dismissed leader was ignored for 500 ms, but the fourth voter in the order campaigned after 525 ms. | It is ignored for as long as every voter's turn takes. |
| A second dismissal of one leader counted as a slow successor, after which the slowness was tolerated for 30 s. | It needs a new term. This was found by reading. |
| Slow and absent voters had a turn in the order, and the most distant voter set its length. | Only voters that answer pings count, if they are a majority. |
| The voter with the longest log waited for its turn while it refused the others. | If the refused candidate needs its vote, it campaigns at once. |
| A voter granted a pre-vote, followed the old leader again, and then refused the vote: it had a leader, or a longer log. | It ignores the lost leader until the vote is due. |
| A voter that heard the old leader ignored a real candidate, which can never return to that leader's term. | A voter's request for a vote ends the trust in the leader. |

The slowest write of a healthy voter, on simulated time, with 24 trials for each round trip of the leader's region. A trial ended after 3.4 s.

| version | round trips | trials | over 2 s | slowest |
|---|---|---|---|---|
| before | 0.9-1.3 s, and a cut | 192 | 40 | no write |
| the first five changes | the same | 192 | 4 | no write |
| and the sixth, for the first pre-vote only | also 1.4-1.7 s | 264 | 3 | 3.13 s |
| all seven | also 1.9 and 2.2 s | 312 | 0 | 1.47 s |

The first five were not measured apart. A first version of the test passed before any change, in at most 1.14 s: its logs were equal.

## The final reads were the harness's fault

After the load, the harness reads every list from every replica, page by page, within 60 s. That is 300 pages here, and each is a linearizable
read of three round trips, or 72 s in all. `complete_history` failed only because those lists were missing. The timeout now adds 3,000
round trips. On one machine it is unchanged, and no promise has this limit.

## A restored cluster went back behind a seen root

Only the namespaces showed this. Their restore lost the last 30 ms, in which 13 epochs had resolved, and no bridge had recorded those.
`getRoot("latest", seenEpoch)` then returned the older root, against `monotonic_reads`. The Go client refuses such a root if it has seen the
certificate, but other callers got it.

The checker could have excused what the last second loses. Instead the restored cluster now answers `recovering` until the epoch has resolved
again. It does so only for sealed epochs, and a cluster that was never restored does not, because the Go client also passes epochs that one
replica has merely reported. A read without `seenEpoch` can still go back by that second.

## The namespaces, before and after

One run each, with the combined attack on seven shared cores, which starved the coordinator for about 30 s. All changes on this page are in the second.

| | before | after | limit |
|---|---|---|---|
| violations | `resumption`, `monotonic_reads`, `recovery` | none | none |
| the slow region: longest time without a write | 2.92 s | 1.23 s | 2 s |
| from the leader's silence to the election | 0.89 s | 0.17 s | two round trips, 0.16 s |
| the cut region | 1.48 s | 1.12 s | 2 s |
| the first write after the restore | 1.78 s | 1.07 s | 2 s |
| the archive's lag | 30 ms | 152 ms | 1 s |

No peer became unreachable while it was only slow. The slow followers still log a silent leader about once in each round trip, probably because
TCP delivers in bursts. Their pre-votes are refused.

## The second run passed

At 6e331303, on new machines of the same sizes. The leader's region c (one voter) was slowed for 12 s, then the next leader's region b (two
voters) for 18 s, and then the leader's region c was cut off. The combined attack ran throughout, with 114,000 junk messages a minute and 11 floods.

| recovery | measured | limit |
|---|---|---|
| the leader's region slows down, the worse of the two | 1.54 s without a write | 2 s |
| the leader's region is cut off | 1.13 s | 2 s |
| the archive's lag when all disks were lost | 244 ms; 114 acknowledged writes were lost | 1 s |
| `arbiter restore` | 4.6 s | none |
| the first write after the restore | 1.13 s | 2 s |
| the first root after it | 11.2 s | the window of 10 s, plus P for each bond |
| an honest proposal, outside faults | 615 ms | 890 ms |

The checker found no violation in 390,342 acknowledged writes and 3,548 epochs. There were three elections, one for each fault. It is one run, and the
region that was cut off had one voter, against two in the first run. It precedes the fixes for partial partitions below, and those of
[the archive's review](archive-review.md), after which the leader reads `head` before each segment.

## Tests of the adaptive timeout and of hedging

These followed the fixes above, and were written without the author of [those two changes](failover.md#a-timeout-that-follows-the-measured-delays).

**Partial partitions found two more outages without an end.** With five voters on simulated time, each direction of each link of the leader
and of one more voter was intact, blocked, or delayed by 5-950 ms. The other three were 0 or 80 ms apart, and a trial ended after 4 s.

| version | trials | over 2 s | longest time without a write |
|---|---|---|---|
| the seven changes above | 180 | 5 | no write |
| a voter's pre-vote counts as its complaint | 180 | 1 | no write |
| a follower whose reads are slow completes a majority of complaints | 720 | 3 | 2.38 s |
| only a refused pre-vote starts a campaign at once, and no refused vote | 720 | 0 | 1.82 s |

In the first, two voters had lost the leader, and two found it slow: three complaints or three pre-votes were needed. In the second, the
leader was fast toward one follower, whose probes therefore showed nothing. The third was caused by the fifth change above: a voter deposed a
candidate that had just won without it. The 312 trials with a slow region then took at most 1.38 s.

**Repeated pauses.** Whoever led five voters was paused for 150-400 ms in each of 15 seconds. No outage exceeded its pause by 100 ms. The
first pause caused an election, and the timeout none after it. Three more leaders were replaced as slow, which they were.

**Hedged submissions.** 300 proposals went to three endpoints of one replica, which were blocked for up to 1.1 s, while the proposer's bond
arrived at a random time. All 104 accepted ones were in the log, none of the 133 rejected ones was, and 63 had an unknown outcome.

**Catching up without CPU is slow, and stays so.** On a simulated link of 500 Mbit/s, 24 MiB take 0.4 s:

| the receiver | time | final window | longest queue on the link |
|---|---|---|---|
| runs at once | 0.4 s | 122 KiB | 8 ms, at the start |
| wakes after a random 10, 25 or 50 ms on average | 3.6, 15, 28 s | 73, 44, 32 KiB | 5-18 ms |
| runs for 2 ms of every 25 or 200 ms, at unlimited speed | 0.5, 1.4 s | 4, 16 MiB | 66, 268 ms |

The second row explains [the download of 18 s](slow-leader.md#slow-members-in-ci): the window takes the scheduler's delays for a queue. The third is the opposite
error, because a round's least round trip misses a burst. It was seen only in this model. A higher minimum would speed up a starved voter at
the cost of the healthy voters' writes on the sender's link, so nothing changed. The kernel's round trip of the TCP connection would show
the queue without the scheduler, and is the option to try.
