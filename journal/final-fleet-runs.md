# The fifth release's fleet on real machines

## Question for other machines

The planner has changed since [thousand-slots.md](thousand-slots.md): the executors now prove the oldest epoch's first job without workers, and fewer late
leaves are copied. The replicas also poll the executors for timelines now. Do the rows on 133, 277 and 1,005 real slots still meet their targets?

## The final time table

The method is that of [thousand-slots.md](thousand-slots.md). Each column is **one run**, at ab4b5164, and the last at fc72d926. None had a violation. The full-size
disputes had no junk and a window of 30 s. Times are seconds from the first deadline, or from the seal with `--validity`. Triples are half / 90% / last.

| | 8 full-size epochs | the same | 1 epoch, empty workers | `--validity`, P = 200 s, 30% frozen | 100 small epochs, junk, mass failure |
|---|---|---|---|---|---|
| slots | 133 | 1,005 | 133 | 277 | 509 |
| last root; target | 80.3; 90 | 13.9; 22 | 19.6; 30 | 16.5; 35 | 76.8; 85.4 |
| limit | 71.2 | about 11 (8.6 by CPU time) | about 14 (8.0 by CPU time) | 14.2 | 65.7 |
| times the limit | 1.13 | 1.26 | 1.4 | 1.16 | 1.17 |
| before the planner's changes | 84.0 and 85.7 | 16.4 | 20.7 | 15.0-17.6 | 1.18 times, on 1,005 slots |
| first root | 11.7; target 14 | 4.0 | | | 2.2 |
| passes finish | 30 / 52 / 75 | 1.9 / 4.4 / 10.1 | 7.1 / 12.2 / 16.9 | -23.8 / -3.9 / 0.2 | 30 / 61 / 74 |
| leaves finish | 49 / 76 / 79 | 5.6 / 10.9 / 12.9 | 15.8 / 17.4 / 17.8 | -14.3 / 0.2 / 3.3 | 33 / 74 / 75 |
| proofs finish | 50 / 72 / 80 | 11.8 / 12.3 / 13.9 | 16.3 / 18.0 / 19.6 | -24.7 / 16.4 / 16.4 | 40 / 74 / 77 |
| machines finish | 78.4 / 79.3 / 80.2 | 12.2 / 12.7 / 13.9 | 18.2 / 18.7 / 19.6 | 0.2 / 6.2 / 16.4 | 75.5 / 76.0 / 76.8 |
| slots until 90%: computing, waiting for a core, for data, idle | 90, 2, 2, 5% | 73, 5, 5, 17% | 47, 3, 2, 48% | 2, 0, 0, 98% | 90, 4, 0, 6% |
| CPU time; its limit | 9,838; 9,600 | 10,591; 9,600 | 1,342; 1,200 | 826; 600 | 29,106; 27,520 |
| cancelled tasks in it | 7 | 87 | 0 | 0 | 88 |
| the hosts send to other machines for an epoch | not read | 1.08 GB | 1.04 GB | | |
| worst honest acknowledgement | 90 ms | 79 ms | 47 ms | 35 ms | 236 ms, in the failover |

The cancelled tasks at 1,005 slots fell from 1,104 s to 87 s. Three changes of the planner lie between those runs, and only their
[simulations](fleet-fourth-review.md) separate them. The limits "about 11" and "about 14" add the shortest proof's serial part, and the time to send the epoch once.

## What stands between each row and its limit

- **133 slots, 9 s.** Idle slots are 5% of the time, and waiting for a core and for data 2% each, together about 7 s. Joins and unrecorded CPU time
  add 1.8 s. The last proof's join and wrap take 1.3 s.
- **1,005 slots, 3 s.** Idle slots are 17%, at the start, while the passes run, and in the tail. The last leaf waited 2.9 s for its data and 0.9 s for a
  core, and so ended 2 s after 90% of the others. Joins add 400 s of CPU time, or 0.4 s.
- **Empty workers, 5.6 s.** The slots are idle for half of the time, because a task starts only where its data has arrived. The last pass ends at 16.9 s,
  and the joins and the wrap take 2.1 s after it.
- **Validity, 2.2 s.** The last leaf ends 3.3 s after the seal. Four joins and the wrap take 15 s, which is the model's serial part.
- **Mass failure, 11 s.** Waiting for a core and idle slots are 10%, or about 7.5 s. The frozen workers' unfinished tasks and the joins are about 1,500 s of
  CPU time, or 4 s of the remaining fleet.

## A failed run

**The mass failure on 1,005 slots did not finish, through a fault of my script.** Each host froze its replica if that led. The hosts' calls were 0.3 s apart,
and by then the second replica had taken over, so two of three were frozen and nothing could resolve. I ended the run after two minutes. `scripts/machines.sh` now
reads the roles 2 s before it freezes anything.

The remaining machine time covered only half of that fleet, so the last column has half of the slots, epochs and attackers: 18 of 61 workers, the scheduler and the
leader freeze 18 s after the first proof starts. **That row's last run on 1,005 slots therefore precedes the final planner.** The report's 3.0 cores for the scheduler are void,
as before, because they include the tasks that the frozen executor never recorded.

## After the fifth review

The runs above precede [the fifth review's](fleet-fifth-review.md) five fixes of the planner, and all but the last precede the throttle of the workers' port. No machine time
was left to repeat them. `scripts/fleet-targets.sh` ran once on that code, 22272c9f, with sleeping workers on a 32-core VM that withheld up to five cores.

| Row | Measured | Target |
|---|---|---|
| `disputes`, with the attack's lead | 23.1 s | 25 s |
| `validity-backlog`; its scheduler | 37.9 s; 1.39 cores and 414 MB | 38 s; 2 cores and 512 MB |
| `attacked-backlog`, with the lead | 3.6 s | 6 s |
| `churn` | 1.17 times the limit | 1.25 |
| `lies-tenth` | 1.11 times the time | 1.3 |
| `provers-3` | no further proof | 2% |

**Three attempts had too few cores, and missed.**

- A first VM withheld 11 of its 32 cores on average. `new-machines` took 1.0 s there, and `disputes` **25.6 s**. I replaced that VM while `validity-backlog` was running, and
  kept no log of it.
- To see whether a lack of cores stalls that row, I ran it on ten cores. It finished, in **72 s**.
- The three-host rows then ran on the second VM, which by then withheld 0.7-2.6 of each host's 8 cores: one attacker **4.02 s**, a lost host 4.56 s, `expensive` 10.3 s, the
  flood **3.005 s**, and 500 identities **88 s**. [fifth-release-figures.md](fifth-release-figures.md) has the same code on a quiet machine.
