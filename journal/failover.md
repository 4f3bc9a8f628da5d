# Replacing a leader

## Problem

An attacker gains from every millisecond without a leader at the deadline. A short election timeout shortens that, but a loaded or distant
leader is then replaced for no reason.

## Options

Time from the fault to the next acknowledged write under full load, three trials on 32 cores. etcd stands for a timeout alone, since it
runs the same Raft library.

| option | SIGKILL | paused |
|---|---|---|
| a 1 s timeout (etcd's default) | 961, 932, 1,482 ms | 1,049, 1,081, 2,312 ms |
| a 500 ms timeout (etcd) | 747, 535, 580 ms | 527, 607, 638 ms |
| **500 ms, and a campaign as soon as the leader's connection closes** | 25, 21, 22 ms | 717, 718, 504 ms |

A closed connection needs no timeout, and a wrong alarm is harmless: followers that still hear the leader refuse the pre-vote. So the timeout
only has to cover silence, and can stay at six round trips of 80 ms. Shorter timeouts were not measured. In 11 minutes of the combined attack
there was no election, on loopback or 80 ms apart. Heartbeats have their own connection, and the Raft loop waits for no write.

## What failed

A leader that could send but not receive took 1.2-2.05 s to replace (fault seed 101). It needed one to two timeouts to resign, and its
followers then needed as many to notice. It now tells them when it resigns.

Two survivors needed four elections and 2.01 s (fault seed 9049). When pre-votes with equal logs cross, Raft grants both, and each replica
then votes for itself. The retry has about 140 ms of jitter, which is little against links of up to 40 ms each way that the round-trip
estimate has not yet followed. Now the pre-candidate with the lower ID ignores the other's pre-vote and repeats its own. That precedence
ends one election timeout after it last knew a leader, so a replica that cannot reach a majority cannot block the others.

To reproduce it, an overlay blocked one replica's outgoing links and delayed all links by 35 ms from 150 ms later. Of 38 changes of leader,
4 had a split vote before the fix and 0 after it. The slowest resumptions were 1.37 and 1.31 s: three splits in a row did not recur.
No other option was tried.

## One timeout instead of one to two

Raft draws each follower's timeout from 500 to 1,000 ms, so even a clean election could miss a target of 700 ms, and one trial in three had
taken 1.54 s. The cause of that tail was not isolated. Now only a leader ticks Raft. A follower counts the silence itself, and after exactly
one timeout does what it does for a closed connection. The fixed order of the campaigns replaces the randomness.

Thirty trials with a paused leader at peak load, on 32 cores, took 513-586 ms with a median of 533 ms
(`arbiter-bench compare --etcd none --phases pause`). A cut-off leader was not timed; its followers see the same silence. An election still needs a
majority that has heard nothing for 500 ms. But a pause of 500-700 ms, which the old timeout often sat out, now always causes one.
Six runs of the combined attack, about 35 s each and half of them 80 ms apart, had no election. The 11-minute runs were not repeated.

## A timeout that follows the measured delays

### Problem and limit

With the leader's host frozen, the worst honest acknowledgement took 483-757 ms against a target of 250 ms. The followers waited 500 ms,
and a client of the frozen replica 500-750 ms.

A frozen leader differs from a paused one only in how long it stays silent. So the limit is the heartbeat interval of 50 ms, plus the
longest pause that must not cause an election, plus the election: five round trips and three fsyncs until the first acknowledgement, or
about 10 ms on loopback. An idle host pauses a process for a few milliseconds, and a saturated one for over 500 ms. No constant suits both.

### Options

Only the last was built.

| option | why not |
|---|---|
| a fixed 150 ms | It is under two round trips of 80 ms, and every pause of a busy host would cause an election. |
| mean and variance, as in TCP or an accrual detector | A pause is one sample among thousands, and an average forgets it within a second. |
| the slow-leader probes with a lower limit | They include the applier's queue, which a mass exit fills. |
| the kernel's TCP acknowledgements as the sign of life | A stopped process's kernel still sends them. |
| **a multiple of the decaying peak of the delays** | Chosen. |

### Design

`silence.go` serves both groups, and changes no message. The timeout is the highest of the first three rows, plus the last two, and at most
`election_timeout`. It still counts ticks, so a pause of the follower itself is no silence.

| part | value |
|---|---|
| the minimum | 150 ms for replicas, and 300 ms for rollup nodes, whose heartbeats are 100 ms apart |
| a busy host | the heartbeat interval + 4 × the peak lateness of heartbeats and of the member's own ticks, with a half-life of 3 s |
| rare pauses | the heartbeat interval + 2 × the peak lateness of heartbeats, with a half-life of 10 minutes |
| distance | 5 round trips |
| slow disks | 4 fsyncs of the majority |

A replaced leader that speaks again within `election_timeout` was only paused, and that pause enters both peaks. A member starts with the
whole timeout, and reaches the minimum after 7 s. An operator who has raised `election_timeout` wants to outlast pauses, so it then stays
fixed. A follower of 869c424 refuses pre-votes for its own 500 ms, so a mixed group fails over as before. The time credit is unchanged,
and a frozen leader now takes about 0.2 s of its 1 s instead of 0.55 s.

A client checks a link with pending calls every 50 to 250 ms, at twice the peak of its pings' round trips, and hedges after three silent
checks. A slow replica that answers pings is not hedged, so overload causes no copies. The link still stalls only after 750 ms, because a
single attempt fails then. An early copy could have turned a rejection into `outcome_unknown`, so a rejection now waits up to
`FailoverTimeout` for the other copies. Streams keep their 750 ms: five times the heartbeats for 10,000 subscribers would buy no acknowledgement.

### Results

All runs had four cores of a machine with a load average of 20 to 100. `run --hosts 3 --identities 1 --window 3s --proof-cost 500ms
--executor-slots 1 --epoch-interval 8s --lose-host --host-loss-delay 100ms --junk-per-minute 100000`, alternating, in ms:

| worst honest | 5f16b6e | now |
|---|---|---|
| acknowledgement | 546, 536, 691, 615 | 130, 157, 143, 179 |
| read | 755, 761, 522, 758 | 162, 181, 157, 182 |
| new connection | 258, 257, 13, 264 | 154, 154, 153, 20 |

The two changes were not measured apart. Each alone leaves the other's 500 or 750 ms as the worst case.

Elections without a fault, with both versions running at once where both have a figure:

| condition | 5f16b6e | now |
|---|---|---|
| the combined attack beside race tests, 2 runs of over a minute, acknowledgements of up to 0.5 s | 0 | 0 |
| five bursts of 200 busy loops after 13 s of calm each, reads of up to 2 s | 0 | 0 |
| a smaller attack, with the race detector, beside race tests, 2 runs | not run | 1 and 0 |

The cause of that one election is unknown. The run had an acknowledgement of 1.7 s, and preceded the log line with the timeout.

**The cost** is a pause of 150-500 ms that hits only the leader, after a quiet time. It now causes an election, which ends the outage sooner
than the pause would have. These are ten simulated days of the detector alone, with Pareto pauses that no follower's own host shares:

| pauses: mean interval, minimum, exponent | elections a day, fixed | now | share of the time with a timeout of up to 200 ms |
|---|---|---|---|
| 10 s, 5 ms, 2 | 1.1 | 11 | 88% |
| 1 s, 5 ms, 2 | 10 | 60 | 24% |
| 1 s, 5 ms, 1.5 | 95 | 142 | 0% |
| 1 s, 20 ms, 2 | 155 | 177 | 0% |
| 10 minutes, 200 ms, 3 | 10 | 66 | 19% |
| 1 hour, 200 ms, 3 | 1.7 | 24 | 73% |

So such hosts do get more elections than before, by at most about one in 25 minutes, where the alert needs four in 10. A longer
half-life would lower that, and the last column with it. After such pauses, a frozen host again costs up to 500 ms, by design.

### What failed

With all cores proving, three runs took 174, 166 and **452 ms**. The last had two terms, although both followers had timed out after 155 ms.
Its logs were not kept, and 400 simulated failovers had no split vote. Reading found one that needs a busy host: a granted pre-vote passes
the log writer, so the granting follower's own pre-vote can overtake it, and both become candidates. That race predates this change. Such a follower
now postpones its first campaign (`TestFollowerYieldsItsCampaignToTheFirstPreVoteThatItGrants`). That it caused this run is an inference.

Followers' timeouts now differ, so the one with the longer log can campaign while the other still has a leader, and then wait 40-95 ms for its
next attempt. It now repeats its pre-vote as soon as the other's arrives.
