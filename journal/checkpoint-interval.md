# A checkpoint for every 60 blocks, or for every block

A claim has S checkpoints for the epoch's 3,600 blocks, and a fault proof covers the blocks between two of them. With S = 3,600 a
proof has one block, so it needs no splitting. But a claim has 115 KB instead of 2 KB. The question was which is the better default.

## What each costs

P = 20 s for 60 blocks. In the [cost model](split-proofs.md#the-cost-model), 19.3 s of that grow with the number of blocks, and the wrap
of 0.7 s does not. So one block costs 19.3 / 60 + 0.7 = 1.02 s. This table is arithmetic:

| | S = 60 | S = 3,600 |
|---|---|---|
| a claim's checkpoints | 1.9 KB | 115 KB |
| one fault proof: CPU time; shortest time on 21 slots | 20 s, or 24 s when split; 2.8 s | 1.02 s; 1.02 s |
| the same with `expensive` | 20 s, or 27 s; 9.3 s | 4.27 s; 4.27 s |
| 500 attackers in as many segments as possible, on 21 slots | 57 s | 24 s |
| 3,600 such attackers | 57 s | 175 s |
| `--validity`: CPU time of an epoch; of its wraps | 1,200 s; 42 s | 3,678 s; 2,520 s |
| the same with `expensive` | 1,200 s; 240 s | 15,360 s; 14,400 s |
| `--validity`: the shortest epoch that 21 slots sustain | 57 s | 175 s, or 731 s with `expensive` |

## Under the combined attack

`scripts/targets.sh '^long-checkpoints'`: 50 identities send 20,000 roots from 3.5 s before the deadline, with claims 200 epochs deep,
100,000 junk messages a minute and a killed leader. The chain is small, and one executor has 21 slots. These are three runs of 2a2e435 with
the seeds 29945-29947, on a 32-core AMD EPYC VM. Every run convicted all 50 identities, without a violation.

| | S = 60 | S = 3,600 |
|---|---|---|
| excess delay of the last epoch, s | 0.31, 0.30, 0.29 | 2.05, 1.86, 1.79 |
| excess delay of the first epoch, s | 0.28, 0.29, 0.27 | 1.86, 1.69, 1.65 |
| jobs; executor's CPU time, s | 2; 25 in each | 10; 10.7 in each |
| worst honest acknowledgement, ms; the target is 250 | 29, 23, 27 | **271, 269**, 194 |
| attackers' proposals admitted, of 29,950 | all | 9,923, 11,595, 11,778 |
| replicas' CPU time, s | 25, 26, 25 | 183, 167, 174 |
| largest replica's memory, MB | 358, 358, 356 | 416, 413, 419 |
| peak disk space, MB | 85, 83, 83 | 1,263, 1,474, 1,499 |

In the first run with S = 3,600 the hypervisor withheld 3.9 of the 32 cores, and in the others at most 0.14.

With S = 3,600 the delay is not proving: the last proof of run 3 ended 1.24 s after the first deadline, and the agents need 1.7-1.9 s to
propose 200 claims of 115 KB, which moves the last deadline. That setting also runs with a window of 24 s instead of 6 s, so its replicas'
CPU time includes 18 s more of junk. The stand-in scales every task with `--proof-cost`, so the row passes 1,020 ms. That is the right
total, but its wrap is 0.04 s and its leaf 0.98 s. One block can't be split, so the difference changes no time.

The flood favours S = 60, because its proof starts 3.5 s before the deadline. Against one attacker at the deadline, S = 60 takes
[3.0-3.2 s](time-after-split-proofs.md), and S = 3,600 should take about 1 s. I did not run that case, or S = 3,600 with `--validity`.

## Decision

Keep S = 60. [Before proofs were split](time-before-split-proofs.md), S = 3,600 won this attack by 1.9 s to 17 s. Now it loses by 1.5 s
or more. By arithmetic it gains 2 s against one attacker and 33 s against 500, and loses 118 s against 3,600.
It pays for that with 15-18 times the disk space for a third of the proposals, acknowledgements
above their target, and three times the CPU time with `--validity`. It remains a reasonable choice for a deployment with very few slots and
no `--validity`, where splitting gains little and a bond would buy up to 20 s.
