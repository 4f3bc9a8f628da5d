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

The rows with P = 200 s and with 1,000 real slots have not been run.

## 1,000 worker processes on one machine

`scripts/fleet-targets.sh` on a VM with 32 cores, of which the hypervisor withheld 5-10 while all workers ran. The workers do each task's
real work and then **sleep**, so these runs measure the scheduler alone.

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
