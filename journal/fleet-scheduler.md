# Scheduling 1,000 untrusted workers

P = 20 s. [split-proofs.md](split-proofs.md) has the planner for three hosts, which this extends. "Simulated" means the real planner
with the workers of `plantest` and a plan at most every 30 ms (`go test -v ./internal/fleet/plan`). A figure "without" a mechanism is
the same test with only that mechanism disabled. [time-with-workers.md](time-with-workers.md) has the runs of real processes.

## Problem

The planner believed every worker's slot count, took all to be equally fast, and bounded a liar by its certificate. Workers share one
certificate and choose their IDs, so nothing that is recorded about one of them binds it. Each plan also scanned all workers for each
task and sorted all slots for each epoch.

## The transport

1,000 connections with 8 slots each, a report of 1 KB from each every 200 ms, and bursts of 8,000 tasks. Neither side used TLS, and both
shared three cores. JetStream had its cheapest configuration: one embedded server, a work queue in memory and one shared consumer.
Three alternating runs of five bursts; the program is `tools/transportbench` in 833690f.

| | a burst, from the first order to the last result, minus the tasks' time | the scheduler's CPU | its memory |
|---|---|---|---|
| gRPC streams | 37-89 ms | 0.34-0.36 cores | 76-80 MB |
| JetStream | 192-259 ms | 0.44-0.50 cores | 153-158 MB |

Either would meet the targets as a pipe. What JetStream adds is a queue in the order of arrival, with leases. By reasoning, that order
misses two targets: a dispute would wait for a backlog's leaves of 20 s, and a task would not go where its data is. A subject for each
worker avoids both, but then the planner still makes every decision, and the engine is a slower pipe with a Raft group of its own. So
the streams stay.

The shared gRPC options would have cost 512 KB of buffers for each connection, which alone is the memory target. Workers got a port of
their own, with 4 KB buffers, messages of at most 1 MiB and one rate limit for all of their reports. It also keeps 1,000 reconnecting
workers from using up the provers' handshakes, and is the only port that rented machines need to reach.

## Recomputing the plan, or updating it

| Option | Verdict |
|---|---|
| Heaps and indexes that each event updates | Not built. Every rule would need its invalidation, and a missed one is a stall |
| **Recompute everything, in linear time, and pause for twice as long as a plan took** | Kept. 12,000 jobs on 8,021 slots cost 1.1 s of planning and 0.4 s for the reports, over 32 simulated seconds |

A report that only shows progress causes no plan, and a planner that only stands by hears of a worker's changes with its next regular
report. The later epochs of a class share one horizon, instead of sorting all slots 200 times.

## Workers that return under new IDs

| Option | Verdict |
|---|---|
| A budget of waiting time for each name, as for executors | Useless. Worse, a worker could take an executor's name and use up that one's budget |
| One budget for the shared certificate | One liar would cost a job the whole fleet |
| A certificate for each worker | Needs an online authority, and whoever has the directory can ask it again |
| **The job counts consecutive failed attempts** | Kept. After two it uses only workers that have delivered a correct leaf, and after four only executors |

Tasks that began at the same count raise it once, so losing 30% of the fleet is one failure. A restriction after the first failure was
rejected by reasoning: in a mostly idle fleet few workers are proven, and the repetition would be confined to those. With 500 new slots that
hang every half second, the first of ten optional epochs took 18 s, against 8.6 s on the hosts alone. Without the count it was unfinished
after 25 s.

That does not give `delay_bound`. A worker stays proven by delivering correct leaves at a crawl, and a task's timeout grows with the
slowness that its worker has shown.

| Option | Verdict |
|---|---|
| The executors' idle slots always copy the workers' tasks | A bond would cost over 2 P without any fault |
| A deadline for each job, after which only executors count | On 133 slots, every job of a backlog passes it, and the hosts would do nothing but repeat work |
| The same, but the job keeps the workers' parts | A worker can deliver a correct part that overlaps an executor's running leaf, which makes that useless |
| **A clock for the oldest epoch, and then a second proof that shares nothing** | Kept |

Each job of that epoch adds P minus the executors' own time for one proof to the clock: 16.6 s on 21 slots. With 200 slots that crawl and
then hang, and four slots of executors, a job took 19.5 s, and 140 s without the second proof. An executor with one slot has no time to
give away, so it repeats every job that goes to workers.

**Two tests proved nothing at first.** 150 seeds of random faults passed with the second proof disabled, also after I added crawling
workers, because the executors' slots are preferred and late tasks are copied. Only the directed attack above fails without it. The first
test of endless new workers passed without the count too, until a backlog kept the executors' slots busy.

## Speeds

A worker reports each task's CPU time and the time in which it used it, both on its own clock, so that the delays of reports are not
mistaken for slowness.

| Case, simulated | Without speeds | With |
|---|---|---|
| one proof on 85 slots; a host and two workers slow 5 or 50 times, at any moment | up to 10.1 s or more | at most 4.3 s; 2.7 s without a fault |
| 240 jobs; half of the workers have half the speed; 45.7 s of work | 59.7 s | 47.6 s |
| every slot at 40% of its speed; 77.9 s of work | not run | 81.4 s, and 1.5% of extra CPU time |

A task counts as slow only once it has really lost 250 ms plus a tenth of its cost, and only against the fleet's mean speed. Judging by the
last sample alone would let a pause of 200 ms cost a leaf of 20 s twice. My first version averaged the samples, and required a copy of
any task to halve its remaining time. A wrap that slowed at its end then took 4.6 s, so short tasks are now copied as soon as that gains.

## Churn

With 30% of the workers replaced every 20 s, a leaf of 20 s loses a sixth of all work. Leaves are now as long as Young's interval for
checkpoints, with a join as the checkpoint: about 5 s at that rate. For 97.7 s of work, two schedules of losses took 109.1 s and 111.4 s,
and 116.4 s and 119.5 s with leaves of unlimited length.

## A dispute behind a backlog

Optional leaves that have run for over 7 s are beyond their budget, so a dispute got one slot. One slot in 50, up to 20, now serves only
required jobs, and a leaf that began before a bond made its proof required can be given up without a charge. A dispute over a segment that
a validity job had been proving for 11 s took 2.7 s, and 10.1 s without the spare slots. Discarding eight leaves instead would let a bond
destroy 4 P or more.

## Data

A pass or a leaf goes only to a worker that holds its segment. Workers with a few segments are used before those with all.

| Case, simulated on 133 slots | First epoch | Last epoch |
|---|---|---|
| eight epochs; every worker has everything | 10.0 s | 74.0 s |
| each segment is on two of 16 workers; jobs in the order of the segments | 11.2 s | 77.8 s; 78.4 s without fetch orders |
| the same, in random order | 10.7 s | 75.2 s |
| one epoch; empty workers that fetch a segment in 2 s on the planner's order | 14.5 s; 62.7 s without those orders | |

I expected the order of the segments to be the easy case. The choice between two holders is greedy, and I have not found out why it loses.

## A pause of the planner

After a pause of a second, every task looked stalled until the waiting reports had been read, and the first plan would have ordered 8,000
copies. A gap between the planner's inputs is now added to every worker's times.
