# Second review of the fleet: real processes

A model that wrote no part of the fleet tried to get a false receipt, a stall or a missed `delay_bound` from it, after the fixes of
[the first review](fleet-review.md).

**Verdict.** No false receipt, in any attempt. But the fleet as it stood did not pass: workers alone broke `delay_bound` in five ways, by up
to 2.5 times, and could stop all optional jobs. Each is fixed, with a test that fails without its fix. The fixes have had only their author as a
tester. The last section lists what still exceeds the bound.

## Method

One replica, one prover, three executors with one slot each and P = 6 s, so one wrong claim may cost 6 s. Each executor had three proxies of
one rollup node, of which the first lied about the roots. A test process spoke the workers' protocol, or raw HTTP/2, with the real
certificates. The time runs from the wrong claim to its elimination. A false receipt would show in the prover's log. All of it shared four
cores of a machine with a load of 30-130, and each figure is one run. "Holds" means that a worker claims to run the whole leaf for
another planner, and reports progress.

| Attempt | Before | After | Cause |
|---|---|---|---|
| none | 2.34 s | 2.36 s | |
| a worker holds the leaf; the wrap | 5.85; 5.95 s | 5.44; 5.62 s | |
| it holds, and offers many slots to one executor after another, every 3.2 s | **12.57 s** | 5.59 s | 1 |
| the same, just before the second proof ends | **11.24 s** | 5.58 s | 1 |
| it replaces its task twice a second, without progress | **12.45 s** | 5.73 s | 1 |
| it holds, and the planner is killed; is paused for 2 s | **12.88; 6.85 s** | **6.34; 6.39 s** | 1 |
| it holds, and the prover is killed; is paused for 3 s | 5.84; 5.84 s | 5.58; 5.63 s | |
| one executor in all; a worker first claims a task after 5.2 s | **11.25 s** | 6.04 s | 2 |
| one executor in all; a worker offers 1,000 slots without data | **8.17 s** | 6.05 s | 3 |
| 24 connections open and reset streams of an unknown method | **14.83 s** | 2.36 s | 4 |
| it holds, and 31 workers for each executor replace 1,024 invented tasks twice a second | **10.66 s** | **8.19 s** | 5 |
| the same against one executor with two slots, which leaves it a core | **7.12 s** | 5.61 s | 5 |
| 1,600 streams send all but the end of a message of 1 MiB | 1,450 MB | 271 MB | 4 |
| workers return the lying node's roots at once, as every kind of result, also unordered | 2.31 s | 2.79 s | |
| the same, and the lying node is the executors' only one | 2.36 s | 2.72 s | |
| the same, and a stolen executor returns those roots too | 3.10 s | 3.21 s | |
| a stolen executor holds the leaf | 21.42 s | 21.23 s | the documented 1 s + 3 P |

With one slot in all, a proof takes exactly P, so 6.05 s is that row's limit.

These found nothing either:

- Reading every path to a signature again. The root is always the end of the job's trace, and no report changes a trace.
- `chaos --workers 2` with real workers that crash, pause, lie, hang, change their IDs, send oversized reports or offer false slots, beside killed and
  paused executors, killed provers and a lying rollup node. Its checker verifies every receipt.
- 8,000 random valid announcements to the placer: no panic and no invalid directive. That is now a test.

I started no process that serves wrong chunks. `TestFaultyHolderCostsOneRetry` does that over real sockets, and executors read from no worker.
False speeds were only in the earlier simulation of random reports, and in the rows above that report progress without CPU time.

## Causes

**1. Each planner had its own clock.** The time until the second proof began again at each planner, and workers choose the planner: by the slots
that they offer, or by making the prover see no progress. The simulations had one planner or no prover, so none could show that.

| Option | Verdict |
|---|---|
| Ignore the workers' slots in the choice | A planner that they can't reach would keep a backlog |
| A moved job gets its second proof at once | After each failover the executors would only repeat the workers' work, for a whole backlog |
| **The prover sends for how long the job has led** | Kept. The old planner also hands over the second proof's tasks, and the new one continues them |

The second proof did not count as its job's progress, so a prover left a planner that was computing it. It does now. Its margin rose from
a tenth of the executors' time to a quarter, for a move and for cause 5.

**2. A late second proof.** It began whenever a worker became involved, and cancelled leaves that were nearly done. An overdue proof of which
the executors alone have all leaves now ignores the workers. My first rule was "has begun". With one slot left after a failover, it confined a proof with
one short leaf to that slot, and 30 jobs took 46 s instead of 21 s. The second proof also used up the budget of the leaf that it cancelled, which was
then repeated unsplit: up to 37 s in the same test, with the old interval of reports too. That loss is now a fault, and the longest run took 21.9 s.

**3. Slots that take no task** made the leaves short, so one slot paid for 35 joins. Any worker's slot now qualifies a job for the second proof.

**4. The limits were above gRPC.** They charged messages that reached a handler. Frames that reach none were free, and each stream could hold a window and
a partial message, which was the known issue `worker-memory`.

| Option | Verdict |
|---|---|
| Messages of at most 64 KiB | gRPC's window can't be smaller than that either, so 12,288 streams still hold 1.5 GB |
| Count the bytes of each socket, and subtract each message | Pings and headers are never subtracted, so honest connections would drift toward the limit |
| **Follow the frame headers after TLS** | Kept. One rate for all frames, and 128 MiB of unprocessed messages, above which the largest holder is closed |

A revoked certificate also kept its connections, and so could fill the limit of 8,192. They are now closed after a second. In my first version each
waiting connection reserved its part of the rate, which by arithmetic left up to half an hour of debt after a revocation. Now one does at a time.

**5. Plans waited for all reports.** Removing a task was linear with a closure for each element, 1.15 s of a profile of 4 s, and a plan followed
only after every waiting report. Executors' reports now have their own queue, and a plan follows at most 4,096 tasks and results of workers.

**6. Orders that workers cause ended each plan.** A plan ends after 512 orders, and that counted the cancellations of invented downloads of guests.
Found by reading. In the simulation no optional job finished. Only a round's own orders count now.

## The known issue `optional-proofs`

| Part | Option | Verdict |
|---|---|---|
| Guests and workers displace results | One more cache for guests, and a share for each worker | A worker has 4,096 IDs, so a share would be 28 results |
| | **The planner asks the workers again** if it has dropped a result of the job's epoch or a later one | Kept. One mechanism for both, and for a stolen executor's invented results. Workers retain nothing for guests. Simulated: 2.87 s before, under 0.2 s now |
| A stolen planner declares its tasks required | Optional jobs always take the local slots | Two honest provers with different planners would lose required work |
| | **They do after 1 s + 3 P of contention** | Kept. Simulated: unfinished after an hour before, under 80 s now, and under 20 s for the next job |

The stolen executor still keeps the other machines' slots, which can't tell it from an honest planner. Its key can forge receipts, so it must be revoked anyway.

## The 3.0 s after a prover's restart

The restart was not the cause. That run's time table shows one leaf of 16.7 s that waited 3.9 s for a core, on a VM with 7.7 cores withheld. A leaf
was a straggler only below 75% of the fleet's speed, and speeds from 85% were rounded to 100%. Four kills at 15-18.5 s, and two more with the planner
paused during the restart, took 19.1-20.0 s. Two workers at 81% reproduced it: 22.0 s against 19.2 s.

| Simulated: 60 jobs on 67 slots, and the delay that one slow slot adds | 76% | 81% | 86% | 89% |
|---|---|---|---|---|
| before | 5.3 s | 4.0 s | 2.7 s | 2.1 s |
| a straggler is any lagging leaf below 95% | 2.2 s | 2.2 s | 2.7 s | 2.1 s |
| and it is copied once it would outlast its group, without waiting for idle slots | 1.7 s | 1.7 s | 1.6 s | 2.1 s |
| and it lags after a twentieth of its cost instead of a tenth | 1.6 s | 1.6 s | 1.7 s | 1.7 s |

The real run with the two slow workers and a killed prover then took 20.2 s, for 28 s more CPU time. Without slow workers, no kill took 19.2 s, a killed prover
18.8 s and a killed planner 18.6 s. My first simulation slowed only the executors, which happen to get short leaves there, and showed nothing.
When all three slowed tenfold it added up to 4.0 s. I did not repeat that after the changes.

## The scheduler's CPU time

Reading, decoding and waking took 3.6 s of the planner's 5.0 s in a profile with 125 workers, all in proportion to the number of reports. So there are fewer:

- A worker reports every 400 ms instead of 200 ms.
- A pass reports early only from the block for which a leaf waits. In a saturated fleet that is its last.
- A planner that stands by gets a report every 2 s instead of 400 ms. Once it has a job it asks for the current state, with the order that also recalls results.
- Reports leave at multiples of 50 ms on the wall clock. One instant for all would put 1 MB at once into a link that Raft uses.

| `validity-backlog` with sleeping workers, on four shared cores | Before | After |
|---|---|---|
| 125 workers, two runs: the planner's cores | 0.29; 0.28 | 0.22; 0.21 |
| a standby's CPU time in a profile of 30 s, beside its tasks | 2.3-2.7 s | 1.4-2.0 s |
| the last root | 36.1; 35.7 s | 35.0; 35.4 s |
| 250 workers, three alternating runs at a load of 280: the planner's cores | 0.26; 0.23; 0.24 | 0.22; 0.20; 0.23 |
| a standby's CPU time | 2.7-3.8 s | 1.7-3.1 s |
| the last root | 41.7; 47.9; 44.7 s | 39.8; 42.3; 41.8 s |

"Before" is 5f16b6e, and "after" also has the executors' part of the timelines. Starved workers send fewer reports anyway, which may be why the second gain is
smaller. I did not measure the four changes separately, nor 8,000 slots. The planner's peak memory rose by 11-18 MB at both sizes, for a reason that I did not look for.
What remains on a standby is mostly the placer's heartbeat to each worker, and the workers' records, both once a second.

## CI

`.ci/check-worker-faults` is a fault run of its own, so the first one draws the same faults as before. It passed four of four runs with its kinds (seeds 1, 2, 5 and 1) in
60-70 s on four cores of the loaded machine. The smallest margins were 245 ms for `delay_bound` and 158 ms for `honest_proposal`. Its proofs take 20 ms, so it shows
false receipts and stalls, but not the delays of the first table. The simulations guard those.

## Code that stays

`witness/race.go` is not replaced by the cache. The cache trusts a majority's manifest, skips small witnesses and guests, and needs upgraded nodes. The
race is the only path on which one honest node suffices, and each of its rules has a fault test. The prover's pool serves `executor.proto`, for guests,
outside proof systems and executors of 869c424. I found no branch that only the planner's path had needed. The only deletion is the limiter above gRPC. Its test of an
invalid message's charge is now `TestOversizedMessageCountsAgainstTheRate`.

## What still exceeds the bound

- A flood of valid reports takes about 0.6 cores of each executor. If its slots have all cores, the second proof is slower by that share: 8.19 s above.
- By a timing on a loaded machine, 4,096 members with 64 requests each make a step of the placer take 1-13 s. It uses at most half a core, but the
  executor's own cache then stops filling, and its tasks download their witnesses. Not run at full size.
- A lost or paused planner together with a worker that holds the job: 6.34 and 6.39 s.
- By reading, the stand-in accepts a worker's part by its roots. A real proof system must verify each part, or an invalid one counts against the executor that joins it.
