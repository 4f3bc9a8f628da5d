# KJ15: five violations of seed 3083 were never read

**Found by** a model that read [fault-testing.md](../fault-testing.md). A safety violation was not excluded.

**Attempt.** `scripts/chaos-seeds 3083 1 OUT --combined-attack` ran at 745e13d on fewer than the ten cores that it needs.

| cores | runs | result |
|---|---|---|
| 8 | 4 | Three passed. One reached only 18,793 of 20,000 pending claims (`complete_history`). |
| 3 to 5 | 9 | All failed, with `honest_proposal`, `resumption`, `recovery`, `delay_bound` or `complete_history`. |

Five further runs have no report, because the kept data had filled the disk.

**Result.** Each run was starved for 15 to 193 s, and none broke a promise about data or answers. A run that misses `recovery`
ends early, so its history is only partly checked. The reports have at most five violations of one promise, and two runs had
`honest_proposal` exactly five times as their only missed limit. The lost report was probably of that kind, but that is an
inference. The product is unchanged.
