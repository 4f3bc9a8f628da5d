# Fourth review of the fleet: a delay bound without a margin

A model that wrote no part of the fleet fixed the two known issues of [the third review](fleet-third-review.md), separated the costs of the rules
that copy stragglers, and attacked real processes before and after. Nobody else has tested its changes.

"Simulated" means the real planner with `plantest`, at P = 20 s. "Varying speeds" gives each machine a mean speed of 0.7 to 1, and one in 25 a mean
of 0.5 to 0.7. The speed changes every 0.5 s, within a range of 0.3 of that mean. Those figures are means of 8 to 12 seeds. "Extra" is the CPU time
beyond P for each job, in joins and lost tasks. The options that are not kept were edits of a few lines, and are not committed.

## 1. The second proof's margin

The executors left each job to the workers for P minus a multiple of their own estimated time. No multiple was right for every fault. Six slots did
not suffice either: executors with 1, 20 and 1 slots took 22.0 s if the large one crashed.

By reading, that clock had a second fault. It added up the allowances of an epoch's finished jobs, so the last of 60 could be held for 11 minutes.
An epoch that is proposed meanwhile counts only that one bond in its bound, which a window of a few minutes would have broken.

| Option | Verdict |
|---|---|
| A larger multiple | Three slots and the `expensive` profile have no room for one |
| A small allowance for each unfinished job, such as 0.03 P | Not built. It is a margin again, and fails once one slot is left |
| The executors always copy the oldest epoch's jobs | Not built. By arithmetic it takes 21 of 133 slots, so a backlog of 72 s needs 86 s before any overhead, against a target of 90 s |
| The executors own a fair share of each epoch's jobs | Not built. No worker could copy a slow executor's leaf, and speeds are unknown when the shares are chosen |
| **Only a finished job buys time: P for each, of which at most P is saved** | Kept |

The executors start the first job at once, and another whenever no time is saved. If they alone prove one job in T <= P, then N jobs end within
N x P, by induction over the finished jobs. The rule reads no speed, slot count or profile. Saving at most P keeps the bound of a later epoch too, if W >= T.

| Simulated: a held job at the worst time of the fault. Before, after (without any worker) | no fault | an executor crashes | one hangs and reports progress | all have half their CPU time |
|---|---|---|---|---|
| 3 x 7 slots | 13.9, 3.0 (3.0) s | 14.3, 3.4 (3.4) s | 17.1, 6.2 (6.3) s | 16.9, 6.0 (6.0) s |
| 3 x 2 | 10.3, 4.8 (4.8) s | 13.4, 6.4 (6.4) s | 19.3, 13.8 (13.6) s | 15.6, 10.1 (10.1) s |
| 3 x 1 | 16.5, 7.7 (7.7) s | 19.8, 11.1 (11.1) s | **34.2, 25.4 (25.5) s** | **26.8**, 18.0 (18.0) s |
| 1, 20 and 1 | 13.9, 3.0 (3.0) s | **22.0**, 11.2 (11.2) s | **24.2**, 13.3 (13.3) s | 17.0, 6.1 (6.1) s |
| 3 x 7, `expensive` | 17.5, 9.3 (9.3) s | 19.1, 11.0 (11.0) s | **22.8**, 14.6 (14.6) s | **26.8**, 18.6 (18.6) s |
| 3 x 1, `expensive` | 17.0, 11.5 (11.5) s | **20.6**, 15.1 (15.1) s | **31.7, 26.2 (26.2) s** | **30.6, 25.1 (25.1) s** |

What still exceeds P does so without workers too.

| Simulated honest fleets: the last root, and the extra CPU time | Before | After this change alone |
|---|---|---|
| one job; 21 slots of executors and 64 of workers | 2.7 s, 7 s | 3.0 s, 4 s |
| the same with 12; 3 slots of executors | 2.7 s, 7 s | 2.7 s, **28; 15 s** |
| 1,000 jobs in 200 epochs on 1,003 slots | 22.4 s, 377 s | 22.4 s, 386 s |
| 60 jobs on 67 slots | 18.9 s, 24 s | 18.9 s, 38 s |
| one dispute in a validity backlog on 1,021 slots | 2.8 s, 851 s | 3.1 s, 957 s |
| eight placed epochs on 133 slots, varying speeds: first and last root | 14.6 and 91.3 s, 295 s | 14.3 and 91.1 s, 272 s |
| the same on 1,005 slots | 4.7 and 16.2 s, 962 s | 4.7 and 16.4 s, 1,047 s |
| 2,600 jobs on 1,005 slots, of which 30% are lost | 83.8 s, 3,213 s | 83.9 s, 3,297 s |
| 120 jobs on 77 slots that all have 40% of their speed | 82.9 s, 55 s | **92.2 s, 342 s** |

The bold figures are the price. With few slots, workers and executors must both prove the first job, or a dispute would take 7.7 s instead of 2.7 s.
So that bond costs over 1.4 P. With 18 slots or more the workers leave it alone.

In the last row no job finishes within P, which the executors can't tell from workers that only report progress. Its test allowed 84 s and 3% of extra
CPU time. It now has those limits for optional jobs, where it still guards the rules for stragglers, and 94 s for required ones. I tried to avoid that:

| Option for the slow fleet | Last root, extra | Verdict |
|---|---|---|
| Save up to 2 P | 86.2 s, 154 s | It needs W >= P + T |
| The same, and the oldest epoch's leaves take at most 0.7 P in a slow fleet | 84.0 s, 81 s | A further rule. With 0.5 P or 0.9 P it took 86 s |
| An executor's leaf ends when the saved time does | 88.0 s against 91.4 s | It cost the 133 slots 1 s. Both runs had the bug below |
| The executors keep each job of which they have half | 92.2 s, 342 s | No gain |

**Wrong turns.** My first version always began a second proof, and only withheld the first from the workers. An older epoch's arrival then discarded all
of it, and the job cost 31.5 s. The executors now prove the job itself if no worker has touched it. That made the group's horizon use only the executors'
slots, and the first root took 20.6 s instead of 12 s. I first blamed the order of the assignments.

**A move between planners.** Only one planner knew that a job was the executors' own. A worker could claim its leaf at another and move the job there,
where a second proof began from nothing. On 3 x 1 slots a move after 1 s took 12.2 s instead of 7.7 s. Three slots with the `expensive` profile would
have exceeded P without any fault, also before this change. A second proof now adopts the executors' results and running leaves.

| Option | Verdict |
|---|---|
| A flag on each task of such a job | A worker can send parts to the other planner first, so results need their origin anyway |
| Exclude the workers once the executors have half of a job | By reasoning, an honest failover would discard the workers' half |
| Adopt if the executors have half of the blocks | Workers can leave them every second block. Joining those took 27.9 s |
| **Adopt if the parts save more than their joins cost** | Kept |

## 2. The rules that copy stragglers

[At 1,005 real slots](thousand-slots.md), the lost CPU time had grown from 228 s to 1,104 s, and the last root from 15.3 s to 16.4 s. With constant speeds the
simulation shows nothing. With varying ones it shows the same, so I disabled one rule at a time.

| Without | 1,005 slots: last root, extra | The same with half the variation | One slot of 67 at 86% adds | One worker of 16 at 55%: first root |
|---|---|---|---|---|
| nothing | 16.4 s, 1,047 s | 14.4 s, 463 s | 0.6 s | 10.4 s |
| A: copy a leaf if that halves its remaining time | 16.4 s, 1,047 s | 14.4 s, 463 s | | |
| B: copy a straggler that would outlast its group, without an idle slot | 16.3 s, 816 s | 14.4 s, 440 s | 1.9 s | 11.2 s |
| C: a straggler of the oldest epoch takes later epochs' slots | 16.4 s, 1,047 s | 14.4 s, 489 s | | |
| D: a straggler is below 95% of the typical speed, and not 75% | 15.6 s, 552 s | 14.4 s, 440 s | | |
| E: a task lags after a twentieth of its cost, and not a tenth | 15.8 s, 677 s | 14.4 s, 448 s | | |
| cancelling long leaves for idle slots, in the first group or its class | 16.4 s, 1,047 s | 14.4 s, 463 s | | |
| B and C | 15.3 s, 436 s | 14.3 s, 438 s | 1.9 s | **17.3 s** |
| C and D | 15.6 s, 552 s | 14.3 s, 438 s | 1.9 s | 10.4 s |
| **B, and with 85% in D** | 15.3 s, 436 s | 14.4 s, 440 s | 1.9 s | 11.2 s |

About 430 s of each figure are joins, as with constant speeds. B and C replace each other, which is why disabling either alone showed little. At 95%, ordinary
variation made many leaves stragglers, and their copies delayed the other work. B is deleted, and the threshold is the 85% from which a machine already counts as having its
cores. On 133 slots with varying speeds, the first root fell from 14.3 s to 13.6 s, and the last from 91.1 s to 89.9 s. The cost is a single slot just above the threshold, which
can add 1.9 s to a saturated fleet. Rule A and the cancellations cost nothing here, and serve other cases.

## 3. Results for a restarted executor

| Option | Verdict |
|---|---|
| Only the latest 1,024 | A million results take 5 s, and the others are lost |
| Only on a recall | Each failover first orders tasks that are already done |
| **The latest 128, and the latest epoch of the others** | Kept. The planner recalls the epochs of its jobs, as it does for results that it has dropped |

By arithmetic, 1,000 workers now send 128,000 results unasked instead of 16 million, which an executor reads in under a second. I did not run that many.

## 4. Real processes

The method is that of the third review: three executors with one slot each and P = 6 s, on four cores that also ran the hostile workers. The machine was shared.
Each figure is one run. No prover saw a false receipt, and every wrong claim was eliminated.

| Attempt | d0b2bb1a | After section 1 | With the throttle |
|---|---|---|---|
| none | | 2.35 s | |
| a worker holds the job | 5.04 s | 2.36 s | |
| and the planner is killed; is paused for 2 s. After 3 s before, and after 1.5 s now | 5.99; 5.97 s | 3.41; 3.78 s | |
| and 31 workers for each executor replace 1,024 invented tasks | **6.98 s** | 3.99 s | 4.39 s |
| and a flood of announcements with 512 empty epochs | **8.79 s** | 5.70; **6.07; 6.02 s** | 3.30 s |
| the same, from 0.2 s after the claim | **8.11 s** | | 3.44 s |
| and announcements with 15 epochs | **6.53 s** | | 2.78 s |
| and reports with 8,000 unknown fields | **6.70 s** | | 2.67 s |
| and 24 callers repeat their TLS handshakes | **9.86 s** | | 4.05 s |
| workers hang, and return under new IDs every 0.3 s | 5.35 s | | 2.59 s |
| workers return a lying node's roots; with a stolen executor, and that node as the only one | | 2.43; 3.14 s | |
| one slot in all: a worker joins late; offers 1,000 useless slots | | 6.08; 6.05 s | |

One slot needs exactly P, so the last row is at its limit, as it is without workers. My first run of these took 6-34 s, because four ran at once on the four cores.

**Floods.** The third review's limits held, but within them each flood took 0.7-0.9 cores of each executor, and tasks run at a lower priority than the threads that read it.

| Option | Verdict |
|---|---|
| Lower limits | An honest fleet of 8,000 slots needs more CPU time than these floods |
| Normal priority for required tasks during a flood | A thread can't regain its priority, so a flood that starts later evades it |
| **A quarter of the rates for 10 s, once a required task gets under 0.75 of a core** | Kept. It reacts to the harm, whatever the messages are |

My first throttle left out the handshakes, whose flood then took 6.97 s. A quarter is twice the peak that the third review measured for 1,000 honest slots. A fleet of 8,000 slots
can exceed it in a burst, so starved executors would read its reports late during a dispute. I did not measure that.

## 5. The final code

These ran at ebd70969, on the same four cores. `scripts/fleet-targets.sh` with 64 sleeping workers met the targets of its rows `slow*` and `kill*`: 2.5-2.7 s for
one attacker, at 37-38 s of CPU time with a slow worker, and 19.9 s for 60. That became 19.6 s with a killed scheduler and 20.6 s with a killed prover. `.ci/check-worker-faults`
passed. The flood of 512 epochs took 3.27 s, the killed planner 3.31 s, false speeds and forced recalls 2.36 s each, and the three attempts at a false receipt got none.
