# What the fourth release's fixes cost

The third release (9c0ecde) and 38e41d2 ran alternately, three times each, on one otherwise idle VM with 32 cores. Each
commit used its own `arbiter-bench run`, and no run had a violation.

| run | flags | measure | third release | fourth release |
|---|---|---|---|---|
| quiet epoch | none | excess delay | 10.6, 10.6, 10.8 ms | 9.2, 8.9, 9.9 ms |
| killed leader | `--kill-leader` | excess delay | 62, 51, 35 ms | 29, 28, 59 ms |
| combined attack | `--identities 50 --roots-per-identity 400 --depth 200 --junk-per-minute 100000 --kill-leader` | excess delay | 980, 886, 953 ms | 894, 895, 934 ms |
| | | replica's peak memory | 347, 337, 340 MB | 342, 343, 343 MB |
| all three | | wall time, with set-up | 18.1, 17.6, 18.0 s | 23.5, 23.2, 23.2 s |

No delay has grown. Without an attack a replica needs 4 MB more, 70 instead of 66. The wall time is about 2 s longer for each
cluster. That is outside the measured epoch, and was not diagnosed; a first start now waits for its witnesses.

The other rows of docs/performance.md were not measured again.
