# The time from a seal to its honest proposal

## The problem

Six seeds of [the series 5001 to 5100](fault-testing.md#the-series-5001-to-5100) broke a time limit, and seed 77101 did later.
`honest_proposal` had also gained an allowance of one P for every 64 waiting epochs. The histories of those runs were not kept.

## The backlog: seeds 5099 and 77101

The proposer cleared 16 epochs per 0.3 s. That is one read of 128 outputs at 8 segments an epoch, so it waited for the
rollup node, which a fault had limited to `optimism_outputAtBlock`. The rollup keeps growing while the arbiter has no
quorum, but an agent read only one batch past the last seal. It therefore began to read the backlog when that was sealed.

| option | result |
|---|---|
| Make each read faster | `BenchmarkBacklog` uses 0.7 ms of CPU per output, spread over the node, the test's proxy and the client. No part dominates, and no constant factor bounds a longer backlog |
| Let the test's proxy reuse more connections | Dialing is 7% of that profile. It would change the test, not the product |
| Read finalized epochs before their seals, up to 1,024 | Chosen. `TestBacklogThatGrewWithoutSealsIsJudgedAtOnce` |

The allowance is removed. An agent that starts into a backlog must still read it, but it is not ready until then.

## The limit without faults: seeds 5003, 5026, 5031 and 5034

All four were late 1.3 to 3.0 s after `rollup_restart`, so the guess was a retry delay or a follower's late head. But the
limit of 250 ms applies only outside all faults, and a run has little such time apart from its last 3 s, which always follow
that restart. The correlation says nothing.

We ran short runs that end with the same restart, eight at a time on 32 cores (`--duration 1s --faults monitor_crash`):

| build | epochs after the restart | median | slowest |
|---|---|---|---|
| dae5c98 | 186 | 34 ms | 164 ms |
| 9e8e663 | 126 | 38 ms | 151 ms |

In the eight slowest epochs of dae5c98, all three steps were slow: 26 to 74 ms to commit the seal, 23 to 68 ms until the
proposal was sent, and 24 to 95 ms to commit it. They came 0.2 to 3.5 s after the restart. A timer would delay one step by a
constant. So the probable cause is CPU contention: eight runs keep 22 cores busy on average, and more in bursts. That is
an inference, because no run reproduced a delay above 250 ms. Seed 5049 (`delay_bound`) was not reproduced either.

## Runs at 9e8e663, without the allowance

| seeds | runs at once | result |
|---|---|---|
| 5003, 5026, 5031, 5034, 5049, 6001, 6002 | 8 | Passed. The slowest proposal took 566 ms, during a fault |
| 6003; 77101 under the combined attack | 8; 3 | Aborted by the test: two schedules gave their governance actions the same number. A mutex now orders them. Until then the slowest proposals took 294 and 1,867 ms |
| 5099 and 3082, under the combined attack | 3 | The slowest proposals took 584 and 444 ms, against 3,262 and 2,780 ms before. Both broke `resumption`: 2.03 and 2.07 s |

Both resumptions followed a restart of all voters. The peers were connected after 0.2 s, and elected a leader 1.4 to 1.6 s
later. The recorder was starved for 0.2 and 1.2 s of them. The guess is the time to open and replay a large state; it is not diagnosed.

## Runs at 8d217d4

This build has the mutex, and the rollup on etcd/raft. Two runs under the combined attack shared the 32 cores with one of
`--faulty-host`. The load average was 25, against 86 above, so these passes do not show that the slow resumptions are fixed.

| seed | result | slowest proposal | slowest resumption | starved |
|---|---|---|---|---|
| 77101 | passed | 892 ms | 602 ms | 0.5 s |
| 5099 | passed | 355 ms | 956 ms | 0.2 s |

## Margins, and seed 34002

Reports now have `margins`, the closest approach to each time limit. The logs of 32012, 32024 and 34002 were gone, so we ran those
seeds again to diagnose them. All runs below had 6 pinned cores, or 8 under the combined attack, on a VM whose other 16 cores ran load tests.

Seed 34002 failed again, with 2.50 s against 2.25 s. `rollup_lie` ended, and `rollup_batch_limit` and `rollup_crash` began in the same
instant. The former liar had changed its history, so each agent read its 200 pending epochs again, one output a call, before that node's vote on
a new epoch counted. With another node down, no majority existed until then. The same happened when the crashed node returned and the third
was wiped. A source now skips the epochs that a majority has judged, if it has the root at their end (d3223d5).

| seed | build | fault-free proposal | proposal during a fault | resumption |
|---|---|---|---|---|
| 34002, combined | before d3223d5 | 179 ms | -249 ms | 1,347 ms |
| 34002, combined | with it | 123 ms | 945 ms | 1,052 ms |
| 3082, combined | before it | 133 ms | 1,778 ms | 1,098 ms |
| 32012, 32024 | before it | 198, 173 ms | 2,026, 2,081 ms | 762, 924 ms |
| 41003, 41004, 41005 | before it | 219, 218, 181 ms | 1,998, 2,062, 1,998 ms | 1,277, 1,094, 522 ms |

Reading had found other waits first, and all these builds lack them. None was the cause of 34002, and none was measured alone.

| wait | change |
|---|---|
| Pebble shows a batch during its fsync, so a follower confirmed a seal before it served the epoch. Agents then retried after 63, 127 and 227 ms | A node confirms only epochs that it serves |
| The hedge delay followed the last poll, which could be that of the slow replica, up to 1 s | It follows the fastest of eight polls. The rollup's sealer, which had none, hedges after 250 ms |
| A summary that the event stream had overtaken was ignored, even if it showed a revocation | It ends the generation |
| An outage that began during `rollup_getEpochs` could disable that method for 170 s | A timeout counts again only after another request has been answered |
| The run rebuilt its junk on all cores every 6 s, copied all records under the recorder's mutex, and dialed for most proxied rollup calls | One core for the same junk, records in chunks, pooled connections |

The first row probably explains 32012, 32024 and the four seeds of the earlier series: all six took 261 to 289 ms, which is the retry at
227 ms plus two commits. That is an inference, since no run reproduced them.

One cause remains. Seed 41022 (combined, five voters, five kinds of fault for 35 s) took 273 ms with no fault in progress. Commits took up to 200 ms
and a local `getStatus` up to 58 ms, so 8 cores are too few for 18 processes under that attack. A proposer waits for one batch before it sends the next,
which costs up to one more commit. We did not pipeline it: a child that overtakes its parent is rejected, and counts as junk.
