# The fleet at 1,000 real slots

## Questions that need other machines

One machine has 32 cores and one network stack, so its large fleets only sleep. These need real cores and links:

1. With `--validity` at P = 200 s, how long after the seal is the root at the bridge if 30% of 32 workers vanish just before it?
   Three hosts, 32 workers and one machine for the measurement.
2. Do 1,000 slots keep computing through a backlog of 200 disputed epochs, with junk, when 30% of the machines, the scheduler and the
   leader are lost? 123 workers of 8 slots and the hosts' 21 are the smallest such fleet.
3. Can those 1,000 slots get the data of eight full-size epochs, so that 480 proofs take 22 s?

## Method

Every machine is a VM with 8 cores and 500 Mbit/s, whose link is a tunnel that uses those cores. In one run the slowest worker gave its
tasks 0.47 of a core. All CPU time is real. `scripts/machines.sh` ran the steps. A lost process is frozen, so its connections stay open and
silent. Its kernel still acknowledges packets, which a lost machine's would not. The deployments were written once, at the start, so their
replicas don't poll the executors for timelines. Times count from the first deadline, and triples are half / 90% / last.

The limit of a dispute is now the time at which the slots that were present cover the fewest proofs that convict everybody. A process counts
as present for 1.5 s after its last sample, so the limit errs on the low side.

## Eight full-size epochs on 1,005 slots

480 attackers enter 1 s before the deadline. The limit is 8.6 s by CPU time, and about 11 s with the shortest proof's serial part. The target is 22 s.

| | 5f16b6e | 341bb3c7 | with a cap on all leaves | 0fb8d8e1 |
|---|---|---|---|---|
| last root | **23.6 s** | 15.3 s | 16.2 s | 16.4 s |
| first root | 5.5 s | 5.3 s | 5.2 s | 5.6 s |
| passes finish | 2.7 / 4.3 / 17.8 s | 2.1 / 4.3 / 11.1 s | 2.1 / 4.4 / 12.0 s | 2.3 / 4.3 / 12.8 s |
| proofs finish | 13.3 / 16.1 / 23.6 s | 12.9 / 13.7 / 15.2 s | 13.0 / 13.8 / 16.2 s | 13.4 / 14.6 / 16.3 s |
| machines finish | 16.8 / 20.9 / 23.6 s | 13.5 / 14.5 / 15.2 s | 13.9 / 14.8 / 16.2 s | 14.6 / 15.2 / 16.3 s |
| slots until 90%: computing, waiting for a core, for data, idle | 47, 6, 6, 41% | 66, 9, 6, 20% | 67, 8, 6, 18% | 69, 8, 7, 16% |
| CPU time, and lost tasks in it; limit 9,600 s | 11,565; 267 s | 10,901; 228 s | 11,379; 660 s | 11,975; 1,104 s |
| the hosts send for an epoch; target 2 GB | 1.08 GB | 1.08 GB | 1.08 GB | 1.08 GB |
| placing the data | 112 s | 116 s | 130 s | 122 s |
| worst honest acknowledgement; target 250 ms | 178 ms | **311 ms** | 91 ms | 166 ms |

The task records of the first run showed two causes.

**The last epoch was on too few workers.** The n-th epoch was spread over 1/n of the slots, so each stripe of the eighth had two holders.
Those held earlier epochs too, and were filled with their leaves first. From 14 s on, two thirds of the fleet idled while pairs of workers
proved their stripes. I had chosen 1/n so that all epochs together would share the fleet, and had overlooked that the planner fills slots in
the order of the epochs, without regard to what else a worker could do.

| Option | Simulated last root | Cost |
|---|---|---|
| 1/n | 18.0-18.5 s | |
| **every idle worker holds a stripe of each of the first eight epochs** | 13.3-13.5 s | 2.9 GB of each cache. The hosts send no more |
| the planner reserves the holders of scarce segments | not built | A matching problem in every plan |

In steady state each worker gets a stripe of every epoch anyway, once that is the next to resolve. Without a bound, 1,000 simulated caches
needed 91 s and 675 GB for three epochs, so a later epoch stops at 20 slots a segment.

**Two proofs could no longer be split.** Jobs of epoch 2 arrived first, and were cut into 20 leaves. Epoch 1 cancelled those after 0.7 of
their 0.95 s, which used up the proofs' budgets. Their 54 remaining blocks then ran as one leaf, for 19 s. In the simulation of that case, the
worst of six arrival times gave:

| Option | Delay |
|---|---|
| as it was | 18.3 s |
| don't cancel a task that is half done | 11.0 s |
| refund the joins of cancelled leaves | 9.1 s |
| both | 6.5 s |
| **a cancellation can't take the last 0.05 P of the budget** | 6.4 s, with one line |

A floor of 2 s on the first epoch's leaves saved 220 s of joins, but only 0.1 s of the last root, and cost the first one 0.7 s. I dropped it.

**What stands between 15-16 s and the limit.** Joins add 600 s and cancelled tasks 200-1,100 s, together 0.8-1.7 s. Eight slots on eight virtual
cores wait 8% of the time for one. A task waits 0.1-0.5 s while its machine reads and checks a ledger, and the first epoch's 1,300 short leaves
do that on every machine. The last proofs' joins and wraps take 1.3 s, in which most slots idle. The lost time grew with the rules that copy
stragglers, here and in [the second review](fleet-second-review.md). One run of each can't separate that from the VMs' speeds. [The fourth review](fleet-fourth-review.md#2-the-rules-that-copy-stragglers) separates them in simulation.

## 200 epochs, 5,000 identities and a mass failure

`--identities 25 --uneven` gives the epochs their attackers by Zipf's law, in random segments, so about 2,570 proofs are needed. The junk is
100,000 messages a minute. 37 of the 123 workers, the scheduler and the leader are frozen at once. The target is 1.3 times the limit.

| | 5f16b6e | 341bb3c7 | with a cap on all leaves | 0fb8d8e1 |
|---|---|---|---|---|
| the loss, after the first proposals | 26.6 s | 18.3 s | 18.6 s | 18.2 s |
| last root; limit | 67.1; 57.9 s | 77.2; 60.9 s | 72.8; 61.0 s | 73.8; 62.7 s |
| times the limit | 1.16 | 1.27 | 1.20 | 1.18 |
| roots arrive | 50 / 64 / 67 s | 45 / 77 / 77 s | 40 / 70 / 73 s | 40 / 70 / 74 s |
| machines finish | 66 / 66 / 67 s | 76 / 77 / 77 s | 71 / 72 / 73 s | 72 / 73 / 74 s |
| CPU time; limit 51,060-51,900 s | 53,769 s | 56,339 s | 53,856 s | 54,829 s |
| worst acknowledgement, in the failover | 528 ms | 252 ms | 216 ms | 259 ms |

In the last run the slots computed 90% of the time until the 90%, waited 4% for a core and were idle for 6%. The earlier runs' shares are void,
because a third of the workers kept sending their records to the frozen executor for 20 s. They now switch after 2 s. The report's figure for the
scheduler's cores is void here too, since it includes the tasks that the frozen executor never recorded.

The first run was lucky: the workers had just begun their second proofs. I then moved the loss to the worst moment, where 296 slots each lose 18 s.
The planner shortens leaves only after it has seen losses, so the remedy is to cut each proof in two beforehand, for 1% of its cost.

| Option | Mass failure | 16 workers at full size |
|---|---|---|
| whole proofs | 1.27 times | 82.9 s; simulated 84.6-87.1 s |
| cap the horizon at half a proof | 1.20 times | Not run. It failed two simulations, with 141 fetches instead of under 60 |
| halve every leaf of a worker (7fcadd05) | simulated 1.11, against 1.17 | **90.0 s** and 86.4 s, with 628 s and 239 s lost; simulated 90.7-92.6 s |
| the same, and count both slots while the pass runs | | simulated 88.3-93.8 s |
| the same, and cancel only tasks that began before the job arrived | | simulated 88.3-91.1 s |
| the same, and no horizon of its own for an epoch that has waited in the backlog | | simulated 85.1-90.8 s |
| **halve only where a worker can run any segment** | 1.18 times | 84.0 s and 85.7 s |

The first simulation had put the cost of halving at 0.7 s. It showed the real 5 s only once a task took 300 ms to load its segment. A second half
waits for one of two holders, meanwhile its epoch becomes the oldest, and the planner then splits it finely and cancels other tasks for it.

So **a fleet with placed data still loses whole proofs in its first mass failure**, and only one with small witnesses or attestation is spared.
Running the halves one after the other in one slot would give both, but a task would then have to hold blocks that it does not compute. I did not build that.

**What stands between 1.18 and 1.** The frozen workers' unfinished halves are about 2,400 s, or 3.4 s of the remaining fleet. Joins are 980 s, waiting
for a core 4%, and the last proofs' joins and wraps 1 s. The last leaf ran on a slow machine, 1.8 s longer than planned.

## Validity proofs at P = 200 s

32 workers, one full-size block a second and epochs of three segments, at 5f16b6e. The limit is 14.2 s from the seal, and the target 35 s.

| Epoch | Frozen 1-2 s before the seal | Seal to bridge | CPU time; limit 600 s | The last proof |
|---|---|---|---|---|
| 1 | 10 workers | 15.0 s | 802 s | 7.9 s of joins and the wrap's 7 s |
| 2 | 10 others | 15.5 s | 834 s | 2.4 s of a leaf, 6 s of joins and the wrap |
| 3 | 10 others | 17.4 s | 847 s | 2.3 s of a leaf, 8 s of joins and the wrap |
| 4 | all 4 with a task, and 5 idle ones | 17.6 s | 852 s | 1 s to notice, 2.9 s of a leaf, 6 s of joins and the wrap |

The slots are 98% idle, so the delay is the proof's serial part, plus the second after which a silent task is repeated. The worst
acknowledgement took 100 ms.

Runs 2-4 reported a **lost write**. The benchmark had repeated its seed, so one deposit was a retry and got its first result, and the check read the
list only from the run's own start. It now reads from the earliest acknowledged sequence. I did not repeat these runs. `TestVerificationDetectsEachViolation`
later got that case.

## 16 workers again

| | 5bc5a420 | 7fcadd05 | 7fcadd05 | 0fb8d8e1 | 0fb8d8e1 |
|---|---|---|---|---|---|
| last root; limit 71.2 s, target 90 s | 82.9 s | 90.0 s | 86.4 s | 84.0 s | 85.7 s |
| first root; target 14 s | **18.8 s** | **14.8 s** | 13.5 s | **14.2 s** | 12.4 s |
| CPU time | 9,876 s | 10,665 s | 10,220 s | 10,072 s | 10,027 s |
| worst acknowledgement | 247 ms | 141 ms | 191 ms | 108 ms | 89 ms |

In the last run the proofs finished after 51 / 75 / 86 s and the machines after 83 / 85 / 86 s. Until the 90% the slots computed 86% of the time,
waited 3% for a core and 2% for data, and were idle for 9%. Workers that start empty at the attack on one epoch took 20.7 s, against a target of 30 s,
and the hosts sent them 1.06 GB.

The 18.8 s came from one VM at 0.6 of the others' speed. It had got a leaf of 8.8 s before its speed was known, and a straggler was copied only
to idle slots, of which a backlog leaves none. A straggler of the oldest epoch may now take the slots of later ones. In simulation that
takes the first root from 17.3 s to 11.5 s at a speed of 0.55, and adds up to 0.6 s to the last. My first test of it passed without the change, because
the simulated passes had already revealed the speed.

The first root still misses in some runs. Its work takes 9 s on all slots, the first tasks wait up to 2 s for their ledgers, and the last job gets its
slots only when the first leaves end, after which it needs 3.7 s.

**Slow acknowledgements.** I sampled each host's counters five times a second. During the 247 ms, two of the three hosts stalled on their disks at the same
moment, and each had a sync of over 100 ms. The two other slow ones that I looked up coincided with TCP retransmissions. In the run with 311 ms, one
replica had nine syncs of 100-250 ms, and a replica answers only from its own synced log. The hosts wrote under 1 MB through their executors then, so I take these for the VMs'
shared disks. That is a correlation in two runs, and no proof.
