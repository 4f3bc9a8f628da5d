# The provers' side of the fleet

P = 20 s, and an epoch has 60 segments of 60 blocks. [fleet-scheduler.md](fleet-scheduler.md) has the planner.

The runs here are single ones of `arbiter-bench run --sleeping-workers`, with every process on three cores of a machine that others
kept busy. To fit, a few workers had up to 400 slots each, and a temporary patch made every task sleep without its real work and
the planner accept any root. They measure the prover, the stream and the reads of traces, and no speed of proving.

## Problem

Each job was one gRPC call with a heartbeat every 200 ms, goroutines on both sides and a ticker under the pool's mutex. The prover
counted only the executors' own slots. Each trace took 61 `optimism_outputAtBlock` calls of every rollup node, so a backlog of
12,000 jobs meant 2.2 million, and after 0.5 s the executor would have executed every segment itself.

## One stream

| Option | Verdict |
|---|---|
| Multiplex the calls inside the client, and keep the pool | Rejected: 12,000 goroutines and tickers remain |
| One stream, with each job's progress in the heartbeat | Rejected. It would be cheap enough, but when 30% of the workers vanish, thousands of jobs stall for a moment and would go to a second planner |
| **One stream, with one counter for the whole queue** | Kept. The planner handles stalled tasks. The prover only asks whether the planner works at all, and whether its most urgent jobs are overdue |

The cost: one stuck job among advancing ones leaves its planner after 60 s + 4 P instead of 2 s.

The pool has one kind of attempt. For an executor without the stream, `RunCalls` turns the same requests into calls of
`executor.proto`. Those carry no purpose any more, so they get the safe one, the executor's own execution. An outside prover therefore
gains less from workers than the deployment's do.

The second copy of a job before the seal is gone. Executors with peers never needed it. Those without now lose their results with
their process, and the segments are proved again.

## One planner at a time

The first version kept the old rule: a job without a reliable attempt is also given to the next executor, and both keep it. At
8,000 slots the starved planner sent nothing for 3.5 s, and from then on two or three planners had the whole backlog.

| Version | 8,000 slots, starved | Lost and duplicate CPU time, of 240,000 s | Four pauses of 1.5 s at 1,000 slots |
|---|---|---|---|
| Both keep the job | 110 s; 172 s | 52,000 s; 95,000 s | not run |
| **Only the first planner keeps it, once it advances** | 90% of the passes by 51 s, but the last root at 362 s | 27,000 s | 34.7 s, against 34.3 s without |

The worse end of the second row seems to be the planner's. It counted the tasks that the other planner had cancelled, and orders that
had lost a race, as faults of workers: 852 of 857 faults in the run with pauses. Jobs with several faults use only the executors' three
slots. I did not confirm that in the large run. Once the planner counted neither, merged its reports, and left a withdrawn job's
running tasks to the other planner, the same run took 41.3 s and had no failover.

A silent planner gets no penalty, because provers differ in whether they notice a pause, and a penalty at one of them would keep two
planners active for a minute. A penalty that is deserved lasts until the prover has no job.

My first rule, "a job follows the first planner", let a stolen one stall a job forever: it resigns by reporting few slots, returns a
second later, and gets a new attempt with a new deadline. A job now never follows a planner that has had it.

## Traces

| Option | Verdict |
|---|---|
| A JSON-RPC method | Rejected by arithmetic: 46 MB of roots from each node become 62 to 92 MB of JSON, which the client scans several times |
| Digests from all nodes, and the roots from one | Not built. It would save two thirds of 138 MB, for a second round trip and a rule for a node that withholds |
| **A binary GET for up to 64 segments of one epoch** | Kept. The nodes vote on a segment's seal and all of its roots as one value |

That removes the retained traces from the path of sealed jobs, and with them both false receipts of
[the review](split-proofs-review.md#false-receipts) by construction. An OP Stack chain and the jobs before the seal still read outputs. A
node without the route is read through outputs too, and votes on the same value.

Eight reads run at once, the most urgent first, and the 0.5 s count from the start of a read. The first version read each block with a
point lookup, which cost a node 9 us. An iterator costs 1.6 us, or 1.2 s of CPU time for the whole backlog.

With 1,000 workers on 32 cores, the last trace still arrived only after 9.7 s. Each read took the queue's mutex before and after it,
and so could wait for two plans. The reads now have their own mutex, and eight run at once instead of four. At 4,003 slots, together
with the planner's changes of that hour, the last job got its trace after 1.7 s instead of 4.2 s.

## Several provers

Provers with different beneficiaries had different jobs. The stand-in's proof doesn't depend on the beneficiary, so a session's jobs
all name one reserved address in the planner, and the executor signs once for each prover. Outsiders may not name it, or they could burn
the rewards without any work. It was the zero address at first, which broke an OP Stack test whose guest names that.

That left the flood. 50 identities posted 8 roots each, against 67 slots:

| Provers | Proofs | CPU time | Delay |
|---|---|---|---|
| one; seeds 1, 1, 2, 3 | 10, 9, 9, 11 | 212, 192, 197, 235 s | 2.9, 2.7, 2.9, 3.5 s |
| three that each choose; seed 1 | 13, of 22 segments started | 424 s | 6.4 s |
| **three, of which two follow**; seeds 1, 2, 3 | 10, 10, 11 | 233, 215, 236 s | 3.3, 3.0, 3.3 s |

In the last row the three started the same 11 segments, apart from one more in seed 1. The leader's own choice varies from run to run
by more than 2%.

| Option | Verdict |
|---|---|
| A choice that depends only on the claims | Rejected: it also depends on the batches in which they arrive, and on which jobs have ended |
| The planner holds back the other provers' jobs | Rejected: a lagging prover would then delay a current one |
| Followers start their own jobs, and exchange them for the leader's | Rejected: it breaks "one job for each bond", and a lying planner could have them exchanged forever |
| **Followers wait 0.3 s for the leader's choice** | Kept. A lie can only select among segments that cover a new attacker |

## Measured

| Case | Result |
|---|---|
| `--validity`, 100 epochs on 4,003 slots; limit 30 s | 36.4 s at first, and 34.7 s in the end. The planner had 0.29 cores and 204 MB |
| the same, 200 epochs on 8,003 slots, with the three cores saturated | 41.3 s. The planner had 0.37 cores and 340 MB |
| the same, 25 epochs on 1,003 slots | 34.3 s |
| 1,000 attackers in 200 epochs on 1,003 slots | 22.9 s from the first wrong claim |
| one attacker during a backlog of 50 epochs on 2,003 slots | 3.0 s from its claim |
| 60 attackers on 67 slots: no fault; planner killed; only prover killed | 18.5 s; 20.0 s; 18.5 s |

At 8,000 slots the workers' wake-ups alone took half of the three cores. With 12,000 jobs
the prover peaked at 108 MB. The prover used a tenth of a core, 70% of it for its pass over all jobs every 100 ms.

I expected the schedule, the receipts and the 200 validity proofs to be the next limit. In the profile they were under 10% of the prover.
The last root followed the last task by 0.01 to 0.03 s.

## Seed 510007

The checker was wrong, and the prover is unchanged. A process that has ended may now also count the backers of wrong children of correct
claims that were orphaned, but no more than the attackers that its last sample still had. For a prover that outlives its disputes that
is 0, so the check is the same as before. The seed passed afterwards. Its timing differs between runs, so only a unit test shows
the new allowance.
