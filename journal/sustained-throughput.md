# Sustained throughput

## Problem

In bursts arbiter led etcd 3.7.5 by 2.1-2.3x. Over 60 s the ratios were 1.82-1.97x for 2 KB writes, 1.62-2.08x for reads and
1.72-1.93x for 115 KB writes ([third-release-figures.md](third-release-figures.md)). The target is 2x, or 90% of the disk's limit.

## Rooflines

With 256 closed-loop clients, a rate is 256 divided by the mean latency.

| phase | limit | a second |
|---|---|---|
| 2 KB writes | the unloaded latency, 1.8 ms | 140,000 |
| | the disk: three copies of 2.7 KB of log and state at 800 MB/s | 99,000 |
| | the serial applier, 12-15 us ([write-path.md](write-path.md)) | **65,000-80,000** |
| 115 KB writes | the disk: three copies at 800 MB/s | **2,300** |
| reads | 43 us of the replicas' CPU time on 30 processors | 700,000 |
| | three round trips through a follower and two through the leader, at about 0.35 ms each with their wake-ups | **285,000** |
| | two round trips through every replica | 365,000 |

The round trip is an estimate: a write in memory has three, and takes 1.5 ms with its signature check and its application.
