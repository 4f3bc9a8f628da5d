# Third review of the fleet: the fixes of the second

A model that wrote no part of the fleet tested the fixes of [the second review](fleet-second-review.md), and what that one had left.

**Verdict.** No false receipt, and no epoch that stayed unsettled. But workers alone broke `delay_bound` once more, by 2.5 times, and the limits
locked out 1,000 honest workers with slow links. Both are fixed. The bound still fails on executors with few slots or the `expensive` profile, when
a hostile worker meets a second fault or shared cores. That is the known issue `second-proof-margin`. These fixes too have had only their author as a tester.

## Method

That of the second review: real processes, three executors with one slot each, and P = 6 s, so one wrong claim may cost 6 s. They and the hostile
workers shared four cores of a machine with a load of 20-40, so the three executors had one spare core together. Each figure is one run. "Holds"
means that a worker claims to run the whole leaf for another planner.

| Attempt | Before | After | Section |
|---|---|---|---|
| none | 2.34 s | | |
| 16 connections to each executor send frames of 3,276 empty reports | **14.07 s** | | 1 |
| the same, and a worker holds | **15.17 s**, 1.15 cores of each executor | 5.55 s, 0.36 cores | 1 |
| the same with announcements of 512 empty epochs | **13.86 s**, 1.16 cores | **8.16 s**, 0.95 cores | 1 |
| it holds, and 31 workers for each executor replace 1,024 invented tasks | **6.39 s** | **6.20 s** | 3 |
| it holds, and the planner is killed; is paused for 2 s | **6.32 s**; not run | **6.12; 6.38 s** | 3 |
| 1,000 honest callers at one address, whose handshakes take 0; 80 ms | all in 1.0; 1.2 s | 1.0; 1.0 s | 2 |
| the same at 200; 300 ms | **none in 6 s** | all in 1.1; 1.2 s | 2 |
| 1,000 workers send 16,384 results each to one executor | | **42% sent in 30 s, 586 streams ended** | 6 |

Before the fix, the cores of the floods were all that there were. The two rows of handshakes used the transport's server in a test process.

These found nothing. All ran after the fixes, apart from the one that says otherwise:

| Attempt | Result |
|---|---|
| A worker with 200 slots finishes no leaf, and reports a speed of 0.012; 0.8; 100 | 2.80; 5.02; 5.00 s |
| Simulated: 100 fleets with changing false speeds, in a backlog of four epochs whose stragglers may take later epochs' slots | Every epoch in its bound, also before. Now a test |
| A worker holds without progress, and marks every report as a standby's, which restarts its timeouts | 5.09 s |
| It holds, and another displaces results of epoch 2^40, so that each new job causes a recall | 5.12 s |
| It holds, and 4,096 caches with 64 requests each join every executor. The chain had only two segments an epoch | 5.23 s, 0.23 cores |
| A stolen executor cancels what it can, and orders 75,346 required tasks, against `--validity` | Three epochs settled in 26 s, on overloaded cores |
| A real worker's cache files are overwritten in 1,098 places, and a second worker joins | The second refused the first's ledger, and had its data after 1.1 s. The first found its own damage. All epochs settled |
| 32 connections upload records and cancel each stream after 50 ms, for 3 s | The next acknowledgement came within 56 ms, also before. Section 5 shows it in a simulation |

I did not run the placer's floods on real processes with a full-size chain, nor 1,000 worker processes. The handover of the second proof was tested only by
the killed and the paused planner above, and in the simulation of section 3.

## 1. The limits counted frames, and a frame holds thousands of messages

The second review had replaced the limit on messages by one on frames. Its 40 MB a second are 8 million empty messages.

| Option | Verdict |
|---|---|
| Charge each message to the rate of frames | It charges honest messages twice, and ignores what a message costs |
| A lower rate of bytes | By arithmetic, 32,768 honest slots need 14 MB a second, and lists of empty elements still take most of a core at that rate |
| Close the workers' port while a second proof runs | A further mechanism, which a stolen executor could trigger |
| **A rate of messages, each weighted by the time of its decoding** | Kept. That time includes preemptions, so a message's size limits its weight |

`validity-backlog` with 125 sleeping workers of 8 slots, beside three other tests on the four cores, had its last root after 35.2 s, against 35.0-35.4 s in the second
review. Its busiest second had a weight of 7,722, and five of its seconds were above 4,500. Eight times that peak is the limit of 60,000, which also has a
burst of one second. So 8,000 slots should not wait, but I did not measure them. A much larger busy fleet may need a higher `MessageRate`.

## 2. Honest handshakes evicted each other

The port accepted 1,000 connections a second into a table of 128 pending handshakes, so each had 128 ms. The evicted workers retry within 150 ms, which sustains
that rate forever. The table now has 500 entries on this port. With 1,024, callers without a certificate could hold twice the memory, at up to 256 KiB
of certificates each. Accepting more slowly while the table is full would let 128 silent connections a second fill the kernel's queue.

## 3. The second proof's margin

`delay_bound` assumes a majority of the voters, a prover and an endorsement. It assumes neither that executors keep running, nor that they have free CPU time. So the
flood and the killed planner are violations. They also reached the default layout, whose margin was 0.76 s. The executors now get three times their proof's time, unless
the second proof would then begin before an honest fleet has finished. With 21 slots it begins after 10.9 s instead of 16.2 s.

| Simulated: a held job with P = 20 s, at the worst time of the fault | no fault | an executor crashes | one hangs and reports progress | all have half their CPU time |
|---|---|---|---|---|
| 3 x 7 slots, before. The first time that failed | | within P | **22.4 s** | **22.2 s** |
| 3 x 7 slots | 13.9 s | 14.3 s | 17.1 s | 16.9 s |
| 3 x 4 | 13.0 s | 13.9 s | 17.8 s | 16.5 s |
| 3 x 2 | 10.3 s | 13.4 s | 19.3 s | 15.6 s |
| 3 x 1 | 16.5 s | 19.9 s | **34.2 s** | **26.8 s** |
| 3 x 7, `expensive` | 17.5 s | 19.0 s | **22.8 s** | **26.8 s** |

A planner that is lost, with 2 s for the failover, exceeded P with 21 slots before, and now does at no time. The last two rows have no room for a larger margin.
They would need the second proof at once, so workers would gain a dispute nothing there.

## 4. The placer

A slow step blocks neither the planner nor a task, which waits at most 0.8 s for a transfer. But it blocks the metrics, and after 3 s the executor's own cache stops
filling. Both are the work of an executor that workers should not reach, so I limited the step: each worker has a share of 131,072 stripes and requested objects, and each
phase examines at most 8 million sources. Executors are exempt.

| One step with 4,096 members and 200 full-size epochs | Before, at a load of 40-100 | After, at 30 |
|---|---|---|
| honest | 0.6 s | 0.5 s |
| 64 requests each | 11-14 s | 0.8 s |
| the same, and half are holders that nobody can use | 14-42 s | 0.5 s |
| all stripes started | 11 s | 0.05 s |

I rejected a second placer for the executors, because workers read from them, and a limit on all announcements together, which could refuse an honest fleet with a long
backlog. Hostile caches can still take the rollup nodes' turns from honest ones, whose tasks then download their own data.

## 5. Uploads that timed out kept their part of the rate

A cancelled wait returns nothing to a `rate.Limiter` if others have reserved after it. In a simulation of 1,000 honest workers with a full page each, 255 were
acknowledged in a minute. Now no wait of over a second begins, and all are.

## 6. Retained results

A new result waited behind the retained ones of a connection or a recall, while its task was already absent from the report. The planner takes that as a lost task, and workers
can cause recalls. New results now go first.

The amount itself remains, as the known issue `result-replay`: 1,000 workers that each retain 16,384 results send about 3 GB to a restarted executor. Sending results only on a recall would
remove that, but makes a failover order tasks that are already done. That needs a measurement on real machines first. One invented epoch also keeps a planner recalling until
its restart, which costs one order to each worker for each second with a new job.
