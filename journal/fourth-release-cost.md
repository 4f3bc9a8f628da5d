# What the fourth release's fixes cost

The third release (9c0ecde) and a083a6d ran alternately, three times each, on one otherwise idle VM with 32 cores. Each
commit used its own `arbiter-bench run`, and no run had a violation.

| run | flags | measure | third release | fourth release |
|---|---|---|---|---|
| quiet epoch | none | excess delay | 9.4, 10.3, 10.2 ms | 7.4, 9.2, 9.8 ms |
| killed leader | `--kill-leader` | excess delay | 27, 39, 26 ms | 25, 65, 39 ms |
| combined attack | `--identities 50 --roots-per-identity 400 --depth 200 --junk-per-minute 100000 --kill-leader` | excess delay | 937, 868, 818 ms | 884, 817, 845 ms |
| | | replica's peak memory | 351, 343, 358 MB | 342, 342, 346 MB |
| all three | | wall time, with set-up | 17.9, 17.3, 17.1 s | 23.3, 22.8, 23.0 s |

The ranges of the delays and of the memory overlap. The wall time is about 2 s longer for each
cluster. That is outside the measured epoch, and was not diagnosed; a first start now waits for its witnesses.

The other rows of docs/performance.md were not measured again.
