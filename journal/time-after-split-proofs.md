# Where the time goes with split proofs

Three loopback hosts with 8 cores and 7 slots each, full size, P = 20 s and 100,000 junk messages a minute. The rows are those of
`scripts/targets.sh`. [time-before-split-proofs.md](time-before-split-proofs.md) has the earlier design, and
[split-proofs.md](split-proofs.md) this one.

## First runs

One run of each row on the first version, before its review and without huge pages:

| Row | Delay | Target | Limit | CPU time of the tasks | Critical path |
|---|---|---|---|---|---|
| one attacker | **4.20 s** | 4 s | 2.69 s | 24.6 s, and 2.4 s lost | joins 1.00, leaf 0.95, no core 0.92, wrap 0.70, data 0.48, pass 0.21 |
| the planner's host is lost | 4.24 s | 7 s | 2.69 s | 25.0 s | between tasks 1.42, joins 1.00, wrap 0.70, leaf 0.63, pass 0.29 |
| `expensive` | 10.27 s | 11.5 s | 9.15 s | 27.0 s | joins 4.00, wrap 4.00, leaf 1.82, slot 0.42 |
| flood | 0.49 s | 3 s | 0 | 23.8 s, and 0.3 s lost | leaf 1.89, wrap 0.70, joins 0.60 |
| 500 identities | **62.43 s** | 62 s | 56.74 s | 1,213 s | slot 59.15, joins 0.80, wrap 0.70, leaf 0.46 |
| `--validity`, a block a second | 1.60 s | 2.5 s | 1.22 s | 1,205 s | wrap 0.70, data 0.32, leaf 0.28, join 0.20 |
| `--validity`, an epoch in 130 s | 2.61 s | 3 s | 1.88 s | 1,231 s | joins 0.80, wrap 0.70, leaf 0.63, data 0.24 |

The lost host's run had a worst acknowledgement of 564 ms, which includes a failover. The others had at most 73 ms.

Six more runs on a new VM looked into the two misses:

- One attacker: **4.51**, 3.44, 3.31 and 3.51 s. Both slow runs were the first on their VM. Their leaves used 0.95 s of CPU time in
  1.5-2.4 s, with idle cores. That fits the first touch of 900 MB of memory that the hypervisor has not backed yet, but I did not
  measure the faults.
- 500 identities: **63.32** and **70.57 s**. In the second the hypervisor withheld 216 CPU-seconds, so it says nothing about the design.
  In the first, all 21 slots were occupied from 1 s to 60 s. The tasks waited 5% of that time for a core, and used 1,229 s of CPU time,
  of which joins explain 8 s. The rest is real work that exceeded its task's charge.

## Alternating runs against 869c424

Each pair of runs has a fresh seed and runs 869c424 first, on a 32-core AMD EPYC VM that runs nothing else. These rows have 1a29f4d
and the seeds 17502-17504. No run was repeated, and none had a violation. A miss is bold.

| Row | Target | 869c424: delay, s | CPU time, s | Split: delay, s | CPU time, s |
|---|---|---|---|---|---|
| one attacker | 4 s | 22.65†, 20.12, 20.78† | 72, 66, 69 | 3.18, 3.16, 2.98 | 31, 31, 31 |
| `expensive` | 11.5 s | no profiles: as above | | 9.50, 10.36, 9.35 | 44, 48, 45 |
| flood | 3 s | 29.36†, 17.17, 21.26† | 442, 391, 443 | 1.28, 2.94†, 0.48 | 57, 40, 31 |
| 500 identities | 62 s | 94.56†, 63.54, 66.26† | 1,283, 1,230, 1,232 | **62.10, 109.24†, 63.11** | 1,231, 1,275, 1,230 |
| `--validity`, an epoch in 130 s | 3 s | 20.35†, 20.34, 20.32† | 1,887, 2,001, 1,962 | 2.70, **5.95†**, 2.50 | 1,268, 1,293, 1,269 |

† The hypervisor withheld CPU time. Over all rows of a run, the virtual CPUs waited 1,590, 8 and 287 s with 869c424, and 3, 2,082 and
18 s with split proofs. Only the new executor reports it for each row. In its second run, the worst host lost 2.6 of its 8 cores in the
flood, 3.2 with 500 identities, 1.9 with `--validity`, and none in the first two rows. The counter ends at the 90% mark, so it
misses the last tasks of a single proof. In the other two runs a host lost at most 0.3 cores.

The CPU time is that of the executors' processes. It includes the check of their caches, which is in no task:

| Row | CPU time of finished tasks, s | Of lost tasks, s | Jobs; with 869c424 | Worst acknowledgement, ms; with 869c424 |
|---|---|---|---|---|
| one attacker | 24.0 in each | 0 | 1; 1 | 9, 9, 8; 84, 12, 37 |
| `expensive` | 27.0 in each | 0 | 1 | 8, 16, 12 |
| flood | 43.3, 22.7, 23.4 | 8.5, 6.2, 2.2 | 2, 2, 3; 21, 18, 15 | 29, 140, 29; **314**, 35, 175 |
| 500 identities | 1,209, 1,213, 1,207 | 0, 0.3, 0 | 60; 59, 60, 58 | 24, 118, 36; 136, 25, 48 |
| `--validity`, 130 s | 1,227, 1,220, 1,228 | 0, 0.1, 0 | no fault proof | 39, 84, 26; 49, 49, 28 |

No task was a duplicate. One attacker's bond costs 1.2 P, and 1.35 P with `expensive`.

The other two rows ran in the same way on another VM, with 2a2e435 and the seeds 29945-29947. The virtual CPUs waited 9, 2 and 2 s
with 869c424, and 39, 2 and 2 s with split proofs. A host lost at most 0.04 cores in these rows. No run had a violation.

| Row | Target | 869c424: delay, s | CPU time, s | Split: delay, s | CPU time, s |
|---|---|---|---|---|---|
| one attacker, and host 1, 2 or 3 is lost | 7 s | 22.07, 20.09, 20.02 | 51, 47, 46 | 4.19, 4.09, 4.18 | 36, 35, 33 |
| `--validity`, a block a second | 2.5 s | 20.58, 20.43, 20.43 | 2,113, 2,104, 2,110 | 1.71, 1.65, 1.53 | 1,233, 1,229, 1,226 |

| Row | CPU time of finished tasks, s | Worst acknowledgement, ms | With 869c424 |
|---|---|---|---|
| a host is lost | 25.0, 24.8, 24.6 | **757, 483, 547** | **581, 527**, 7 |
| `--validity`, a block a second | 1,203, 1,203, 1,202 | 28, 26, 27 | 63, 61, 66 |

The lost host reports neither the tasks that it was running nor their CPU time.

## Time tables

Times are seconds from the deadline, or from the seal with `--validity`. Triples are half / 90% / last.

| | One attacker, run 2 | 500 identities, run 1 | `--validity`, 130 s, run 3 |
|---|---|---|---|
| last root at the bridge | 3.16 | 62.10 | 2.50 |
| limit | 2.69 | 56.74 | 1.88 |
| machines finish | 2.22 / 3.15 / 3.15 | 61.88 / 62.08 / 62.08 | 1.58 / 2.49 / 2.49 |
| passes; leaves; joins; wraps | 1; 21; 20; 1 | 60; 97; 37; 60 | 118; 160; 100; 60 |
| passes finish | 0.35 | 21.70 / 43.92 / 46.89 | -23.61 / -2.42 / 0.44 |
| leaves finish | 1.27 / 1.38 / 1.39 | 45.14 / 60.44 / 60.77 | -11.40 / 0.43 / 0.80 |
| joins finish | 1.59 / 2.02 / 2.43 | 59.48 / 61.01 / 61.37 | -1.90 / 1.01 / 1.78 |
| wraps finish | 3.15 | 41.87 / 60.73 / 62.08 | -44.53 / -5.65 / 2.49 |
| a pass waits for data | 0.15 | 0.15 / 0.51 / 0.74 | 0.20 / 0.31 / 0.42 |
| a leaf waits for data | 0.11 / 0.17 / 0.17 | 0.02 / 0.22 / 0.67 | 0.00 / 0.21 / 0.45 |
| a leaf computes | 0.97 / 1.00 / 1.07 | 16.68 / 20.60 / 21.29 | 2.85 / 19.25 / 20.38 |
| slots until 90%: computing; without a core; waiting for data; idle | 35%; 1%; 3%; 61% | 91%; 5%; 1%; 3% | 63%; 3%; 2%; 32% |
| busy cores of each host | 3.0-3.9 | 7.2-7.4 | 5.5-6.3 |
| stolen cores of each host | 0 | 0.01 | 0 |
| critical path | joins 1.00, leaf 0.95, wrap 0.70, slot 0.32, data 0.17, no core 0.08 | slot 43.90, between tasks 15.30, prover's request 0.77, wrap 0.70, leaf 0.63, joins 0.60, pass 0.33, data 0.21 | joins 1.20, wrap 0.70, leaf 0.43, no core 0.16 |

| | Host 1 is lost, run 1 | `--validity`, a block a second, run 2 |
|---|---|---|
| last root at the bridge; limit | 4.19; 2.69 without a loss | 1.65; 1.22 |
| machines finish | 3.14 / 4.17 / 4.17 | -1.53 / 1.64 / 1.64 |
| passes; leaves; joins; wraps | 1; 26; 25; 1 | 67; 67; 7; 60 |
| passes finish | 0.35 | -87.53 / -23.83 / 0.39 |
| leaves finish | 1.36 / 2.63 / 2.64 | -48.10 / -12.46 / 0.72 |
| joins finish | 2.49 / 3.14 / 3.46 | -1.96 / 0.92 / 0.92 |
| wraps finish | 4.17 | -47.56 / -27.18 / 1.64 |
| slots until 90%: computing; without a core; waiting for data; idle | 28%; 2%; 1%; 69% | 63%; 1%; 1%; 35% |
| critical path | between tasks 1.38, joins 0.80, wrap 0.70, leaf 0.63, pass 0.33, slot 0.20, data 0.11 | wrap 0.70, leaf 0.31, data 0.29, join 0.20, pass 0.07 |

## What stands between each row and its limit

- **One attacker: 0.3-0.5 s.** Joins, leaf and wrap take the model's 2.65 s in all three runs. The last leaf starts 0.25-0.32 s late,
  because it waits for the pass. Data takes 0.02-0.19 s, and waiting for a core 0.07-0.15 s. The first run on this VM was not slow, unlike
  the two above. This version has huge pages, but one run does not show that they are the reason.
- **`expensive`: 0.2-0.3 s**, and 1.2 s in run 2, whose table I did not keep.
- **Flood.** Its limit is 0, or about 1 s with the time in which the roots arrive. The critical path starts 3.5 s before the deadline. Its
  leaf takes 1.3-1.9 s and not 0.95 s, probably because several jobs share the slots. Run 1 used the CPU time of two proofs, and run 3 of one.
- **500 identities: 5.4 and 6.4 s, and a miss by 0.1 and 1.1 s.** The tasks' CPU time explains only 0.3-0.4 s. Tasks wait for a core during
  5-6% of the slots' time, which is about 3 s: 7 slots share 8 cores with a replica under junk, a rollup node and the agents. Idle slots
  are 3%, or about 2 s, and waiting for data is 1%, or about 0.6 s. Loading a segment's data ahead of its task, outside the slot, could
  gain at most that last share, which would have met the target in run 1 and not in run 3. Waiting for a core is the larger loss. The
  hosts had 0.6-0.8 idle cores at the same time, and I did not find out why. Splitting gains only 0.4-1.4 s over the undisturbed run of
  869c424, because 60 whole proofs already fill 21 slots to 95%. In run 2 the tasks waited for a core 43% of the time.
- **`--validity`, 130 s: 0.6-0.8 s.** Six joins follow the last leaf in run 3, which is 1.2 s, and its last leaf ends 0.8 s after the seal.
- **`--validity`, a block a second: 0.3-0.5 s.** The last block's data takes 0.16-0.32 s, its pass 0.07-0.08 s, and the prover's request
  0.04-0.06 s.
- **A lost host: 1.4-1.5 s** above the limit without a loss, whichever host it is. The critical path has as long a gap between tasks: the
  host freezes 1 s after the attack, and its leaves are repeated later.
- **The acknowledgements with a lost host miss 250 ms** in all three runs, and in two with 869c424. A frozen leader is replaced after
  515-611 ms, which no change to proving shortens. I did not record which replica led, so the 7 ms and the 547 ms with host 3 are unexplained.

## Not measured again

These figures predate split proofs. Each is one run with 500 identities over all segments. A separate machine has 8 cores, which also
run its 500 Mbit/s tunnel.

| Case | Loopback | Separate machines | Target then |
|---|---|---|---|
| on demand, 21 slots: excess delay | 63.8 s and 64.9 s | **79.4 s and 91.0 s** | 65 s |
| `--validity`, an epoch in 130 s: seal to the bridge | 20.6 s | 21.0 s, twice | 22 s |
| `long-validity-lost-host`: the leader's host is lost 1-2 s before the seal | 21.4 s | 21.5 s | 60 s |
| `long-validity-one-slot`: one slot a host, an epoch in 460 s instead of an hour | 21.6 s | | 22 s |
| worst honest acknowledgement | 69 ms | 202 ms; 77 ms with `--validity` | 250 ms |

On separate machines the junk and the tunnels [left about 17 of the 24 cores](three-host-cpu.md) to the proofs. Splitting adds no
core, so that miss probably remains. With the executors on ten further machines, the delay was 20.9 s and the worst acknowledgement 82 ms.
