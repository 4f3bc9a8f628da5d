# Fault seeds of the fourth release

All ran with `scripts/chaos-seeds` on one VM with 32 cores.

On 1a27d76, every seed passed:

| seeds | flags | cores |
|---|---|---|
| 95001 to 95040 | none | 8 each |
| 96001 to 96010 | `--combined-attack` | 10 each |
| 97001 to 97010 | `--l1` | 22 for all ten |

Of 98001 to 98008, which ran on later code with eight cores each, six passed.

These failed on other commits of the release. Each missed only a time limit.

| seed | cores | violation | state |
|---|---|---|---|
| 88109, 88112 | 6 | `delay_bound` | bug-KD40.md. 88109 is open. |
| 1 | 6 | `delay_bound`, by 89 ms in one run of five | bug-stalled-signer.md. It passed 12 of 12 on eight cores before that fix, so passing proves little. |
| 91214 | 6 | `honest_proposal`: 288 ms against 250 | Undiagnosed and not repeated, with 5.9 s of starvation. |
| 92003, `--combined-attack` | 10 | `honest_proposal`: 2.35 s against 2.25 | Undiagnosed and not repeated, with 7.5 s of starvation. |
| 98002 | 8 | `delay_bound`, by 115 ms | bug-KD40.md: the leader changed four times within that window. |
| 98008 | 8 | `honest_proposal`: 280 ms against 250 | Undiagnosed, with 2 s of starvation. No process logged anything in that interval. |
