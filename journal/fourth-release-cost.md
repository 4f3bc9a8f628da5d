# What the fourth release's fixes cost

The third release (9c0ecde) and 1a27d76 ran alternately, three times each, on one otherwise idle VM with 32 cores. Each
commit used its own `arbiter-bench run`, and no run had a violation.

| run | flags | measure | third release | fourth release |
|---|---|---|---|---|
| quiet epoch | none | excess delay | 7.9, 9.2, 9.7 ms | 10.0, 7.5, 7.5 ms |
| killed leader | `--kill-leader` | excess delay | 40, 60, 59 ms | 24, 40, 45 ms |
| combined attack | `--identities 50 --roots-per-identity 400 --depth 200 --junk-per-minute 100000 --kill-leader` | excess delay | 863, 897, 846 ms | 880, 886, 833 ms |
| | | worst honest acknowledgement | 53, 39, 22 ms | 34, 38, 55 ms |
| | | replica's peak memory | 342, 342, 344 MB | 355, 356, 351 MB |
| all three | | wall time, with set-up | 17.4, 17.5, 17.3 s | 20.7, 22.1, 20.6 s |

Settlement is no slower, and a replica under attack needs about 12 MB more. The wall time is about 1 s longer for each
cluster. That is outside the measured epoch, and was not diagnosed; a first start now waits for its witnesses.

The other rows of docs/performance.md were not measured again.
