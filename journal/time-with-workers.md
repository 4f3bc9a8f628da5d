# Where the time goes with workers

## Questions that need other machines

1. Does the scheduler keep its targets with 1,000 real worker processes? Their reports alone take several cores, and a starved machine says
   nothing about time. One idle machine with 32 cores answers that.
2. Do 16 workers compute at full size, or do they wait for data? One machine has neither 133 cores nor 19 links. Three hosts, 16 workers and one
   machine for the attack are the smallest cluster that repeats the measurement of 869c424.

## Full size on 20 machines

Three hosts and 16 workers with 7 slots each (133), and one machine for the attack, through `scripts/machines.sh`. Each has 8 cores and
500 Mbit/s. They are VMs whose links are tunnels that use those cores, and whose processors can differ. P = 20 s of real CPU time, default
settings, no junk. One attacker a segment enters 1 s before the deadline. Times count from the deadline, so the limits are 1 s below the
work's. Triples are half / 90% / last. The figures of 869c424 are from one earlier run with 112 slots, not from alternating ones.

### Eight epochs, with data placed beforehand

| | 869c424 | 0f85d79 | 0f85d79 | e837496 |
|---|---|---|---|---|
| last root; target 90 s | 360.6 s | 88.0 s | 83.3 s | 86.2 s |
| limit: 480 x P / slots | 86 s | 71.2 s | 71.2 s | 71.2 s |
| first root; target 14 s | 40.1 s | **14.4 s** | 12.9 s | 12.9 s |
| worst honest acknowledgement; target 250 ms | | **320 ms** | 227 ms | **296 ms** |
| CPU time; limit 9,600 s | | 10,323 s | 10,187 s | 9,953 s |
| passes finish | | 31 / 58 / 84 s | 30 / 59 / 78 s | 31 / 55 / 78 s |
| leaves finish | | 59 / 83 / 87 s | 50 / 79 / 82 s | 52 / 80 / 85 s |
| proofs finish | 108 / 312 / 361 s | 52 / 79 / 88 s | 50 / 79 / 83 s | 51 / 75 / 86 s |
| machines finish | 346 / 354 / 361 s | 85 / 87 / 88 s | 82 / 83 / 83 s | 83 / 85 / 86 s |
| slots until 90%: computing, waiting for a core, for data, idle | 26, 0, 74, 0% | 83, 6, 3, 8% | 86, 5, 3, 5% | 84, 4, 3, 8% |
| the hosts send for an epoch; target 2 GB | 1.36 GB a machine | 1.09 GB | not read | 1.08 GB |
| placing the data | 13 min for three epochs | 117 s | not read | 112 s |

In the first run the workers kept their links busy throughout the attack, because each epoch that became the next one was raised to four
copies. Each host also wrote 10-11 GB, to cache epochs of which it proved nine segments. e837496 stops both on busy machines. That saved
230-370 s of CPU time, and **no delay that these runs can show**: the two runs before it differ by more.

**What stands between 83-88 s and 71 s.** From the task records of the second run:

- A host's slots waited 183 s for data and 295 s for a core, of 1,700 s. Its rollup node, its replica and the tunnel need more than the one
  core that is left to them. All 16 workers together waited 170 s for data and 200 s for a core. Together that is 6.3 s of the fleet.
- Joins and lost tasks add 160 s, or 1.2 s.
- Every slot was occupied from 3 s to 70 s. Then slots ran empty while the last epochs' long leaves finished elsewhere, and each last proof
  still needed its joins and its wrap. That is the other 4-5 s. A leaf that is sized for the end can go only where its segment is, and a
  fetch takes 2 s.

The first root has the same causes in small. Over half of the first tasks waited for their data in the first second, when each machine
builds seven ledgers at once. The last leaves were those on hosts, which took 10.8 s for 8.8 s of CPU time.

The second epoch resolves after 37 s, and not after 19 s, because only the oldest epoch has a horizon of its own. That delays no epoch
beyond the last one, and saves the joins.

The slow acknowledgements are undiagnosed. In the runs in which I read it, the slowest new connection took 207-263 ms, which suggests one
retransmission in the tunnel.

### One epoch, with workers that start empty at the attack

One run of 0f85d79: **21.9 s** against a target of 30 s, and 94.9 s at 869c424. The hosts sent 1.06 GB, which takes 11.2 s at their
250 Mbit/s each, so with one split proof the limit is about 14 s. The CPU time was 1,424 s. Passes finished after 7 / 14 / 18 s, leaves after
19 / 20 / 20 s and machines after 21 / 22 / 22 s. Until the 90% the slots computed 42% of the time, waited 5% for a core and 3% for data, and
were idle for 50%, because their segments had not arrived. The last proof's pass started after 18 s. The workers' busy cores ranged from
1.5 to 4.9 among the ten that I read, so some stripes arrive much later than others. The worst acknowledgement took 221 ms.

[thousand-slots.md](thousand-slots.md) has the rows with P = 200 s and with 1,000 real slots, and later runs of these.

## 1,000 worker processes on one machine

`scripts/fleet-targets.sh` on a VM with 32 cores, of which the hypervisor withheld 1-15 while all workers ran. The workers do each task's
real work and then **sleep**, so these runs measure the scheduler alone.

The executors have one slot each. The figures of 869c424 are single earlier runs with mock executors, not alternating ones.

| Row | 869c424 | Target | 42c6185 to 260d06a | 9a9428d, two runs | 84714cc, three runs |
|---|---|---|---|---|---|
| 100 new workers, start to the last one's first task | over an hour | 3 s | 0.64 s | 0.72; 0.66 s | |
| 1,000 attackers, from the first wrong proposal; limit 19.9 s | 174 s | 25 s | 23.4 s | 22.1; 22.3 s | 22.7; 22.4; 23.1 s |
| validity backlog; limit 30.0 s | 4 epochs after 560 s | 38 s | 37.97 s | **38.5; 38.3 s** | 36.6; **38.2**; 36.8 s |
| its scheduler's cores | | 2 | not valid | 1.75; 1.84 | 1.94; 1.92; **2.01** |
| its scheduler's memory | | 512 MB | 397 MB | 411; 427 MB | 394; 413; 396 MB |
| one attacker in that backlog, from its proposal | 108-306 s | 6 s | 4.8 s | **9.1; 8.6**; 4.2 s | 4.4; 3.4; 3.6 s |
| one worker 50 times slower; two 5 times slower: the added time | 140 s; 80 s | 2 s | 0; 0 s | 0.0; 0.5 s in both | |
| 30% replaced every 20 s: times the limit | 1.6-1.9 | 1.25 | 1.19 | 1.17; 1.19 | |
| the scheduler is killed: the added time | | 2 s | void | 1.0; 1.3 s | |
| the only prover is killed | 15 s | 2 s | void | **3.0**; 0.1 s | |
| a tenth of the workers lies: times the time without | | 1.3 | 1.11 | 1.14; 1.13 | |
| three provers: further proofs | 31% | 2% | 0 | 0; 0 | |

The last five rows ran beside each other. The 3.0 s after the prover's restart is undiagnosed, and eight cores were withheld in that run.
Two runs of the backlog at 6e7c8e5 took **72.5 s and 44.7 s** on a VM of which 13 and 9 cores were withheld, with the rest nearly full.
A run of the attacked backlog there was stopped unfinished after about a minute. So a starved fleet still loses more than its share.

After the fixes of [the review](fleet-review.md), at 8afacce, one run each took 23.1 s for the 1,000 attackers, 36.9 s and **2.02 cores** for
the backlog, and **7.1 s** for the attacker in it. The hypervisor withheld 14.5 cores during that last one.

The backlog's time table at 84714cc, for 243,681 s of modelled CPU time against a limit of 240,000 s:

| | |
|---|---|
| passes, leaves and joins finish | 5 / 25 / 34 s, 29 / 34 / 35 s and 34 / 35 / 36 s |
| roots arrive | 25 / 35 / 37 s |
| machines finish | 35 / 36 / 37 s |
| slots until 90% | 85% computing, 15% idle |
| why the last was last | 2.3 s until its job and trace arrived, 31.0 s for a slot, 2.9 s in its tasks and 0.5 s between them |

The idle time is at the start, where the executor reads 200 epochs' traces from three nodes and 8,000 tasks fetch their data, all on the
same cores as the workers. Half of the passes had ended only after 4.7 s. Most of the scheduler's CPU time is gRPC's reads and Go's wake-ups
for 1,000 connections, and planning took a tenth of it in the one profile. An executor that only stands by uses 0.9 cores.

**Long plans.** In the attacked backlog, 150 epochs resolve together and 3,000 jobs get 8,000 free slots. The disputed proof's joins then
started at intervals of 0.5 s, each after a plan that had filled thousands of slots. 84714cc ends a plan after 512 orders, which gave the last
column. The runs before it also had more cores withheld (10-11 in the two slow ones, against 3-8), so its own gain is uncertain.

### The validity backlog failed five times

The planner's simulation had given 32.4 s for 12,000 jobs on 8,000 slots. On real processes no epoch resolved within 100-240 s.

| Run | What I saw | My guess | Change | Result |
|---|---|---|---|---|
| 1, 2 | The executors missed their heartbeats, and the prover gave all jobs to all three planners | 1,000 goroutines passed the queue's mutex on one by one, on a machine with a load of 245 | One goroutine reads all reports. Planners that stand by get half as many. The sleeping workers run at a low priority | One planner, but no progress |
| 3, 4 | Hundreds of workers had penalties | Their tasks queued for data at the rollup nodes, and counted as stalled | The timeout for data follows the fleet's measured wait | **Wrong.** The records showed waits of 50 ms. I kept the change, because it takes a simulated queue from 55.0 s to 38.3 s |
| 5 | Leaves ran and ended, but the planner took most for lost | Each link delivered one report for each plan, and workers sent more. The rest queued in the stream, so the planner's view was seconds old | A report replaces an unread one, and only results accumulate | 38.0 s |

I should have read the task records after the second run. The simulation could not show any of this, because its messages take no time.

Runs on three starved cores found a second collapse. With two active planners, cancelled and refused tasks counted against honest workers, and
a few hundred jobs were left to the executors' three slots: 90% of the tasks had ended after 70 s, and the last after 362 s. Those races no
longer count, and a job that waits without a task forgets one fault every 1 s + P / 4.

One baseline run was void: started beside four other rows, 45 of its 60 attackers missed the deadline. The rows now check that.

## Three hosts without workers

One run of each at c2358e8, to see whether the fleet has cost them anything. The earlier runs are in
[time-after-split-proofs.md](time-after-split-proofs.md), and were on another VM.

| Row | Earlier | Now | CPU time, earlier and now |
|---|---|---|---|
| one attacker | 2.98-3.18 s | 3.39 s, with 1.8 cores withheld | 31 s; 25 s |
| a host is lost | 4.09-4.19 s | 4.30 s | 33-36 s; 31 s |
| `expensive` | 9.35-10.36 s | 10.28 s | 44-48 s; 30 s |
| 20,000 roots | 0.48-2.94 s | 0.62 s | 31-57 s; 28 s |

With the lost host the worst acknowledgement still took **533 ms**. The rows with 500 identities and with `--validity` were not repeated.

## After the second and third reviews

One run of each row of `scripts/fleet-targets.sh`. The first three rows ran at db2b5957, and the others at 665596c2, beside each other.

| Row | Target | Measured |
|---|---|---|
| 1,000 attackers, from the first wrong proposal | 25 s | 22.7 s |
| validity backlog | 38 s | 36.6 s, with a scheduler of 1.50 cores and 395 MB |
| one attacker in it, from its proposal | 6 s | 3.9 s |
| 100 new workers | 3 s | 1.8 s |
| one worker 50 times slower; two 5 times slower | 2 s more | 0.0; 0.4 s |
| churn | 1.25 times the limit | 1.17 |
| the scheduler is killed; the only prover is | 2 s more | 1.2; 0 s |
| a tenth lies | 1.3 times | 1.10 |
| three provers | 2% more proofs | none |

After the third review had limited the workers' messages, the backlog took **53.1 s** on a VM of which about 10 cores were withheld, and 36.1 s
on a quiet machine, with 1.45 cores and 412 MB. I take the first for starvation, but did not show that the limit had no part in it.

The rows of three hosts, alternating with 5f16b6e on one machine with 32 cores:

| Row | 5f16b6e | e8ee8b92 | Target |
|---|---|---|---|
| a host is lost: the delay | 4.87; 4.20; 4.32 s | 4.17; 4.39; 4.22 s | 7 s |
| its worst acknowledgement | **756; 522; 567 ms** | 157; 173; 162 ms | 250 ms |
| 500 identities | not run | **63.5; 84.7; 71.6 s** | 62 s |
| the time for which the cores waited for the hypervisor in that run and the one before it | | 29; 513; 195 s | |

So the 500 identities still miss, by 1.5 s at best. That run used 1,234 s of CPU time, which is 58.8 s on 21 slots, and the withheld time is up to another
1.4 s. On a VM of which nearly half was withheld they took 113 s, and the lost host's acknowledgement 695 ms, so a starved host keeps the long timeout.

One more run of each on a quiet VM, at 665596c2: one attacker 3.32 s, `expensive` 9.90 s and 20,000 roots 1.16 s. Their worst acknowledgements took
**469**, 244 and 59 ms. The first is undiagnosed. The machine waited for its disk in the first two runs, which share it among all three hosts and
began by writing the chain and three caches. 400,000 withdrawals were paid in 10.2 s, and 1,000,000 with a lost host in 28.8 s. Roots were at most 69 ms late meanwhile.
On that VM, `--validity` with a block a second took 1.36 s. The 500 identities took **63.4 s** with 22 s withheld, and their worst acknowledgement **252 ms**.
