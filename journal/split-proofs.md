# Splitting a proof over all slots

P = 20 s of CPU time for one segment of 60 blocks. Three hosts with 8 cores have C = 21 slots.
[time-before-split-proofs.md](time-before-split-proofs.md) has the state before this design, and
[time-after-split-proofs.md](time-after-split-proofs.md) the measurements on real processes. "Simulated" below means the real
planner with ideal workers (`go test -v ./internal/fleet/plan`), where a task takes exactly its cost.

## Problem

One proof ran on one core, so one bond bought 20 s however many slots were idle: 95% of the slots waited. A flood from 50
identities started 18 to 21 proofs where one to three convict everybody.

## The cost model

A split must cost what it costs a real prover, or the gain is fiction. The shares of `default` are those of OpenVM's published
benchmark of one Ethereum block: 2.1% for the serial execution, 3.4% for the wrap, and 0.09-0.27 s of 117.6 s for one
aggregation task, which is rounded up to 1%. `expensive` follows systems whose aggregation takes 27-41% (Bento's tuning guide,
an older OpenVM). The limit for one proof on 21 slots is 2.8 s, and 9.3 s with `expensive`.

## Who schedules

| Option | Verdict |
|---|---|
| The prover cuts the leaves and sends them to executors | Rejected. `executor.proto` would change, two provers would cut differently, and a prover's restart would lose the plan |
| An elected scheduler, to which workers attach and hand their results after a failover | Rejected. It needs an election, a handover protocol and a rule for two leaders |
| Workers keep a queue of their own, filled by any executor | Rejected. The planner could no longer know when a leaf starts, which its size depends on |
| **Workers report their whole state to every executor** | Kept |

A report is a snapshot of the slots plus the new results. A planner's view is the last snapshot, changed by the orders that the
snapshot has not acknowledged. So there is no lease, no handover and no election. A refused order, a second planner and a lost
message all end in the same place: the next snapshot. The provers pick the planner, as the executor that has run longest, so a
restarted one takes no jobs away. The price is one stream from each worker to each of up to four executors.

This also deleted the second copy of every proof before the seal, which doubled the CPU time of `--validity`: each result is now
on every host as soon as it exists.

## Where a leaf starts

A leaf needs the header of the block before it. The header's parent hash depends on the state root of every earlier block, and
computing those takes about as long as the whole real execution, 1.1 s or more at full size. The model gives the serial pass 0.4 s.

| Option | Verdict |
|---|---|
| The pass computes every root | Rejected: the last leaf would start at least 0.7 s later |
| The witness carries the block hashes | Rejected: a new format, which the last release's rollup nodes don't serve during an upgrade |
| **The executor reads each block's root and parent hash from the rollup nodes** | Kept. `optimism_outputAtBlock` has both. The leaf verifies them, because the root commits to the state and the header |

That list of 61 roots, the trace, turned out to be the confirmation too. If a majority of three nodes gave it, every result is
checked against it on arrival. A liar is then known after one leaf, and not after the wrap, and only its leaves are repeated.
Without such a majority the executor computes the trace in one of its own slots. Always doing that would cost 1-2 s of CPU time
for each proof on the planner's host, which does not scale, and makes 60 proofs 6-10% dearer.

The prover's checks of claims must trust no node. `executor.proto` stays as it is, so the purpose of a job travels in a gRPC header.
A caller that sends none gets the executor's own execution, which is the safe reading.

## How large a leaf is

| Rule | One job | 60 jobs | Source |
|---|---|---|---|
| Never split | 20 s | 60 s, 1,200 s of CPU time | arithmetic |
| Always 20 leaves | 2.9 s | 68 s, 1,428 s | arithmetic |
| Leaves start short and double while the set of jobs is stable | 2.9 s | about 1 s more than the next row | arithmetic; not built |
| **A leaf is as long as the horizon**, the time at which evenly spread work would end | 2.97 s, 24.0 s | 57.7 s, 1,204 s | simulated |

The horizon rule is McNaughton's wrap-around rule, computed again whenever a slot becomes free. With `expensive` it gives 9.29 s and
27 s of CPU time, and on 1,001 slots 2.65 s. Only the oldest epoch has a horizon of its own. With one for each epoch, 8,000 slots
would cut every proof of a backlog into 30 leaves and spend 29% on joins. With eight epochs on 133 slots, the first ends after 10.0 s
and the last after 74.0 s, for 72.2 s of work.

Before the seal a leaf may take half of the expected time until the seal. At one block a second only the epoch's last segment is
cut, which adds 1.2 s of CPU time to 1,200 s, and the proof ends 1.22 s after the last block. With an epoch in 130 s it is
26 s and 1.88 s. One leaf for each arriving block would cost 59% more.

## One budget instead of several rules

Joins, preemption and splitting a running leaf all waste CPU time, and an attacker can cause each of them. All three draw on one
budget of 0.35 P for each proof, so a bond costs at most 1.35 P whatever the order of arrivals. The old executor paused jobs before
the seal instead of cancelling them. The model says that an interrupted task is lost, so that mechanism is gone.

The cost: a later epoch's leaf that has run for more than 7 s keeps its slot, so the bound for the oldest epoch keeps its "plus P".

## Which proofs

The executor needs to see more jobs than slots, or it splits each new job as if it were the last. So the prover queues 3 x C. That
broke three things that "a running job has a slot" had given for free:

| Case | Without a fix | Fix |
|---|---|---|
| An attacker is covered by a validity job at the end of the queue | up to ceil(S / C) x P for one bond, which breaks W + N x P | The job is promoted to required |
| It is covered by a job of epoch 200, and then attacks epoch 1 | epoch 1 waits for the whole queue | The job is promoted to epoch 1. A second job would break "one proof per bond" |
| The first 50 claims of a flood are at 30 different segments | 30 jobs of 19 s | While claims keep arriving before the deadline, only C / 12 jobs run. Jobs that others make redundant are withdrawn |

Simulated, 50 identities with 10,000 claims cost 2 jobs and 2.2 P. One job at a time would be cheaper, but with 400 claims each
over 60 segments, a given segment misses some identity in 6% of the floods, and the second proof would then start at the deadline.

A withdrawal is an explicit call, because the executor can't tell a cancelled call from a prover that has died. Without one, a job
continues for 10 s, so that a restart loses nothing.

## The real work must fit into the cost

At full size a task copies a 64 MB ledger, and a leaf also builds a 64 MB tree over it. Where that takes longer than the model's
charge, as it did for the pass with 0.4 s, the excess is delay: 21 s of CPU time for 60 proofs, or 1 s on 21 slots. These buffers now
ask for huge pages (`BenchmarkFullSizeTasks`, two runs each on a busy machine):

| Task | Alone | Alone, huge pages | Seven at once | Seven at once, huge pages |
|---|---|---|---|---|
| pass | 81-97 ms | 83-85 ms | 227-230 ms | 120-185 ms |
| leaf of one block | 221-223 ms | 218-226 ms | 382-383 ms | 282-288 ms |

I measured one task first, saw no gain and nearly dropped the change. The page faults cost only when they are concurrent.

## Failures and wrong guesses

- The first simulation of one wrong rollup node with lying peers took 21.7 s. The split on the wrong trace had used up the budget, so
  the repetition ran as one leaf. A fault now resets the budget.
- I guessed 2.9 s for one proof, and the planner gives 2.97 s. It joins neighbours as they finish, which costs a level more than
  the best tree.
- A test of the withdrawal posted its second claims after the entry cutoff, and measured nothing.
- I blamed the tail of 60 proofs on the horizon, which ignores the wrap that follows a running leaf. Counting it changed nothing in 20
  simulations with tasks that are up to 8% slower at random: 61.02 s against 60.97 s. It is not in the code.
- An OP Stack test failed in 7 of 8 runs after the first version. The first majority to answer included a forked node, so their common
  prefix ended early. [The review](split-proofs-review.md) has that fix and the others.
- The planner's tests took 24 s, and I suspected the planner. The profile showed 69% in the test's own assertion.
- Each leaf first would have downloaded or rebuilt its own 86 MB witness. The tasks of one executor now share it.

## Left for a larger fleet

The planner took every worker to be equally fast, had not been profiled beyond 1,001 slots, and gave a worker a whole segment's data for
one leaf. [fleet-scheduler.md](fleet-scheduler.md) continues from there.
