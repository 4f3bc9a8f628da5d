# Fault seeds of the fourth release

All ran with `scripts/chaos-seeds` on one VM with 32 cores.

On 1a27d76, every seed passed:

| seeds | flags | cores |
|---|---|---|
| 95001 to 95040 | none | 8 each |
| 96001 to 96010 | `--combined-attack` | 10 each |
| 97001 to 97010 | `--l1` | 22 for all ten |

On later code:

| commit | seeds | flags | cores | passed |
|---|---|---|---|---|
| before 9a48ccb | 98001 to 98008 | none | 8 each | 6 |
| 9a48ccb | 99001 to 99040 | none | 8 each | 39 |
| 9a48ccb | 99101 to 99110 | `--l1` | shared | 10 |
| 38e41d2 | 100001 to 100040 | none | 8 each | 37 |
| 38e41d2 | 100201 to 100210 | `--l1` | 32 for five | 10 |

These seeds failed. Each missed only a time limit.

| seed | cores | violation | state |
|---|---|---|---|
| 88109, 88112 | 6 | `delay_bound` | bugs/KD40.md. 88109 passes from rule version 5. |
| 1 | 6 | `delay_bound`, by 89 ms in one run of five | bugs/stalled-signer.md. It passed 12 of 12 on eight cores before that fix, so passing proves little. |
| 91214 | 6 | `honest_proposal`: 288 ms against 250 | Undiagnosed and not repeated, with 5.9 s of starvation. |
| 92003, `--combined-attack` | 10 | `honest_proposal`: 2.35 s against 2.25 | Undiagnosed and not repeated, with 7.5 s of starvation. |
| 98002 | 8 | `delay_bound`, by 115 ms | bugs/KD40.md: the leader changed four times within that window. |
| 98008 | 8 | `honest_proposal`: 280 ms against 250 | Undiagnosed, with 2 s of starvation. No process logged anything in that interval. |
| 99038 | 8 | `honest_proposal`: 268 ms | Undiagnosed. |
| 100006 | 8 | `honest_proposal`: 344 ms | Undiagnosed, with 5.6 s of starvation. |
| 100007 | 8 | `honest_proposal`: 267 ms | Undiagnosed, with 0.9 s of starvation. It was the first seal after all rollup nodes had restarted. |
| 100013 | 8 | `resumption`: 2.004 s against 2 | Two of three voters restarted after a power loss, on delayed links. They elected a leader 1.04 s after reaching each other, which fits the 800 ms for which they ask the absent voter for a rollback report. That wait prevents a loss of data, so it stays. |

The last three misses of the 250 ms limit follow the final `rollup_restart`. That need not be their cause: the limit applies
only outside faults, and each of 34 sampled runs had its smallest margin after second 75.

## A later look at `honest_proposal`

The histories of the misses were gone, so we split the delay of 110 epochs outside faults into the seal's commit, the agents' read and the
proposal's commit. They came from short runs on three cores each, and from two full ones. None exceeded 128 ms.

- In most of the slowest, all three steps were slow together, at 20-50 ms each. That is a lack of CPU, and no timer.
- The slowest spent 120 ms in the read with no starvation, for the first epoch after the rollup nodes had started.

Reading found a timer that fits the latter and seed 100007. While the rollup nodes fail, an agent's retry delay grows to 100 ms, and it stayed
there when the first seal arrived. One more error after the restart, such as that of a node which is still behind, made it 200 ms. A seal now ends
that delay and resets it, if most nodes were failing (`TestFailuresBeforeASealDoNotDelayItsEpoch`). No run reproduced a miss, so this is an
inference, and the known violation stays listed.

A second reading found no further timer of about 250 ms on the path from a seal to its proposal without a fault. Thirteen more runs on four
cores of an overloaded machine had no miss, and their slowest such proposal took 180 ms. At the earlier rate of one seed in 15, that proves little.
A violation now gives the times at which the seal and the proposal were each sent and committed, so the next miss names its step without a history.
