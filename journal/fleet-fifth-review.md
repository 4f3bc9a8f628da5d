# Fifth review of the fleet: attacks on the saved time

A model that wrote no part of the fleet attacked the changes of [the fourth review](fleet-fourth-review.md), and checked the tests that it had changed.
It got no false receipt. It broke `delay_bound` in four ways, and found one regression with honest workers. All five are fixed, each with a test in
`plan/fallback_test.go` that failed first. Nobody else has tested those fixes.

"Real" means three executors with one slot each and P = 6 s, on four cores that also ran the hostile workers. The machine was shared, and each figure
is one run. One of each executor's three rollup nodes lied. "Simulated" means the real planner at P = 20 s. The attack programs are not committed.

## 1. What broke

| Attack | Bound | Before | After |
|---|---|---|---|
| A. A worker holds every job, and a second caller orders the same proofs with its own confirmation. Real, 3 jobs | 18 s | **19.2 s** | 14.4 s |
| The same, simulated: 2 jobs, 3 x 1 slots, `expensive` | 40 s | **42.9 s** | 31.5 s |
| B. One slot in all. A worker offers 1,000 useless slots while the pass runs. Real | 6 s | **8.2 s** | 6.1 s |
| The same, simulated | 20 s | **27.0 s** | 20.0 s |
| C. One executor is starved, and a worker claims 1% of the speed for 1,000 slots. Real; 3.5 s without the worker | 6 s | 6.0 s | 3.4 s |
| The same, simulated: 3 x 1 slots, `expensive` | 20 s | **25.4 s** | 15.1 s |
| All executors have 20% of their speed, and a worker claims 100%. Simulated, 3 x 7 slots | 20 s | **30.2 s** | 15.2 s |
| D. Workers claim long waits for data, and an executor's tasks then get none. Simulated, 3 x 1 slots, `expensive` | 20 s | **28.7 s** | 15.1 s |
| E. No attacker: all executors are starved, and the workers are healthy. Real, 3 x 7 slots on one busy core | | **23.6 s** | 3.5 s |
| The same, simulated at 20% and 2% of their speed. At d0b2bb1a: 3.6 and 4.3 s | | **31.8 and 182 s** | 3.2 and 3.8 s |
| The executors' tasks hang. Simulated; 6.4 s at d0b2bb1a | | **over an hour** | 5.3 s |

The bound is N x P, which an attacker reaches by posting at the end of the window. One slot needs exactly P, so B's 6.1 s is that plus the messages.

**A.** A prover without a majority of rollup nodes, or of an earlier release, gets its own job for the same proof. Each job earned P, so the second one
returned the time that the proof had needed, and every proof took P + T. A proof now earns time once.

**B.** A job that the executors had begun alone was closed to the workers, but was not the fallback's job. Its leaves were therefore sized for all slots, and
their joins cost 0.35 P. Such a job can now be the fallback's.

**C and D** are one kind, and older than the fourth review. The executors' own proof took no task from a worker, but judged its tasks by the mean speed
and the mean wait for data, which workers can claim. It now uses the executors' figures. My first fix took their mean speed, and failed
`TestSlowWorkersCostAProofLittle` with 4.42 s against 4.3 s: one slow executor of three lowered the mean until it no longer counted as slow. The median passes.

**E.** With 18 slots or more the executors keep the first job from the workers, and that decision was final. They now start a second proof, and leave the first to
the workers, once they have under a quarter of the fleet's speed or have needed over P. A worker that lies about its speed only causes that second proof.
If the executors' tasks never get their data, only the second condition applies, and the job takes 22.8 s.

## 2. What held

| Real, 4 jobs, bound 24 s | Last elimination |
|---|---|
| no worker; with the second caller of A | 8.5; 8.5 s |
| a worker holds every job | 20.6 s |
| and offers 500 slots to the next executor every 0.4 s; every 1.5 s, and invents tasks of second proofs | 14.5; 14.6 s, with 3 moves each |
| only such offers, every 0.9 s; and workers that return the lying node's roots | 9.6; 8.8 s |
| a worker holds every job, floods invented results and claims to withhold epoch 2^60, and the planner restarts twice | 11.7 s |
| three honest workers; and one starved executor | 10.9; 13.2 s |
| and a flood of announcements with 512 epochs; of reports with 8,000 unknown fields | 14.3; 12.3 s |
| and 16 connections to each executor that send reports of 1 MB | 14.3 s |

The held job and its two moves ran before the fixes, and most other rows with some or all of them. Eight attacks of the fourth review took 2.3-4.1 s again
before the fixes, among them its three attempts at a false receipt.

**Honest workers under a flood.** They kept their slots under the small messages. Under the reports of 1 MB the planner at times counted none of them, because all
workers share one rate, and by arithmetic one such message can use 0.5 s of it, or 2 s with the throttle. I did not separate the throttle's share in that. The bound doesn't depend on workers, and the
same credential is needed, so I only added it to the manual. I did not run the throttle with thousands of honest slots either.

| Simulated, with the fixes | Result |
|---|---|
| 3,000 seeds with 1-8 jobs in 1-2 epochs. Workers join, leave, lie, hang, drop tasks, invent tasks of either proof, and send fragments | None over N x P, with a tolerance of 0.5%, since one slot needs exactly P |
| 300 seeds with real queues and workers: 1-4 held jobs move between planners every 0.3-7 s, in a new order each time | At most 0.68 N x P, and every root correct |

Executors that are too slow for any bound can still be slowed by false speeds: 3 x 1 slots at 20% took 74 s instead of 44 s. I did not find why.

## 3. The changed tests

I ran the tests of d0b2bb1a against the fourth review's planner. Two expected failures no longer failed, as intended, and only the slow fleet's test broke.

| Test | Change | Verdict |
|---|---|---|
| `TestFleetThatIsSlowEverywhereRepeatsNoTask` | Optional jobs and one more slot. A new test allowed required jobs 94 s and any CPU time | **Not as strict, and the test was not wrong.** See below |
| `TestSecondProofHasTimeForAFaultOfTheExecutors`, and its variant on few slots | Replaced by a comparison with the executors alone | Stricter in its cases, but it required P only if they alone met P, and had no fault after 12 s. Both are restored beside it |
| `TestWorkersThatChangeThePlanner...`, `TestLostPlannerAndAWorker...` | Earlier faults, and limits of P/5 and P/2 instead of P | Accepted. The job now ends after 3 s, before the former fault times, at which both still pass |
| `TestNewPlannerGetsFewResults...` | An expected failure above 1,024 results became exactly 128 | Stricter |
| `TestInventedTasks...`, `TestBacklogWithFewHolders...`, `wire_test.go`, and three uses of `clocktest` | Shared helpers, and a new field | Equal |

The slow fleet's test measured a real property, which the saved time has cost: 92.2 s and 342 s of extra CPU time, against limits of 84 s and 72 s. No small change restored it:

| Option | Last root, extra | Verdict |
|---|---|---|
| The fallback interrupts tasks only within their budgets | 85.6 s, 126 s | Misses both limits, and a held job takes 22.2 s |
| It takes only free slots | 85.5 s, 106 s | Misses both limits, and waits at least as long |
| It takes only jobs with unassigned blocks | 92.2 s, 342 s | No gain, and nine tests of the bound fail |

A slow fleet and workers that only report progress look the same until a job finishes, so the executors must act in both cases. The bound is a promise and matters more, so
the planner stays. The original workload and limits are back as the expected failure of [slow-fleet](bugs/slow-fleet.md). The variant with optional jobs has its own
name, and the one with 94 s also limits the CPU time.

The first option passed every committed test, and only one of the 3,000 seeds caught it. `TestHeldJobInterruptsLeavesBeyondTheirBudgets` now does.

## 4. The final code

`scripts/fleet-targets.sh` with 64 sleeping workers on four cores met the targets of its rows `slow*` and `kill*`: 2.6-2.8 s for one attacker, and 19.6 s for 60.
That became 20.2 s with a killed scheduler and 20.0 s with a killed prover. `.ci/check-worker-faults` passed. I did not run the rows with 1,000 workers.
