# The write path

## Roofline

Per 2 KB proposal on three replicas, from the measurements of each part alone:

| work | cost | times | CPU |
|---|---|---|---|
| signature recovery | 65 us | 1 | 65 us |
| SHA-256 of the checkpoints, and decoding | about 1.5 us each | 1 and 4 | 8 us |
| log write and its share of an fsync | 10-12 us | 3 | 33 us |
| state machine and Pebble's memtable | 12-15 us | 3 | 40 us |
| total without the network | | | 146 us |

That allows 220,000 a second on 32 cores. Two other limits are lower. Applying is serial, which allows 65,000-80,000. And 256
closed-loop clients allow 256 divided by the latency: a write takes three round trips through a follower and one fsync, 1.5-1.8 ms
unloaded, so at most 140,000-170,000. A 115 KB proposal is three disk writes, so a 2 GB/s disk allows 5,800 a second.

From a seal to a verified root there are three commits (seal, proposal, deadline), one query of the rollup (0.5 ms), a round trip
for signatures and two recoveries: about 6 ms. The measured excess delay is 7 ms.

## Problem

The baseline reached 31,400 writes a second, 1.65x etcd, with only 10 of 32 cores busy. Timers showed 5.2 ms from closing an entry to its
result, of which the fsync took 1.0 ms and applying 0.7 ms. The rest was queueing and hand-offs between goroutines.

## Small writes

Each change alone, three runs on 32 cores, in thousands a second. The three groups have different starting commits.

| change | runs | kept |
|---|---|---|
| none | 33.6, 32.5, 34.0 | |
| no 1 ms batch interval | 32.2, 33.1, 35.1, with 12% more CPU | no |
| an interval of 0.3 ms | 33.9, 33.4, 34.8 | no |
| the interval applies only from the third entry in flight | 34.1, 34.4, 36.1, with 5% less CPU | yes |
| zero-filled segments (137d0e7): the fsync falls to 0.7 ms | 34.2, 34.6, 36.2 | no: it doubles the bytes written |
| `fallocate` (the same commit) | 34.1, 33.6, 35.6 | no: within the noise |
| 4 MiB memtables | 32.6, 31.5, 34.0 | no |
| GOGC=400 | 35.2, 33.7, 29.1 | no |
| none | 32.3, 31.8, 33.6 | |
| Pebble commits in the background, and batches indexed only when read (d3fb176) | 35.1, 36.6, 35.4 | yes |
| none | 36.4, 34.3, 36.4 | |
| a 128 MiB heap ballast | 37.1, 36.3, 36.7 | no |
| entries of at most 32 KiB | 34.8, 35.3, 35.0 | no |
| GOMAXPROCS=10 in the replicas (5c62490) | 40.8, 40.3, 41.3 | yes |

The first guess was the fsync, and a third less of it gave 5%. The largest gain was the least expected. It is not from fewer
admission workers: in single runs, 8 workers on 32 processors gave 33.7 against 33.5, and 24 workers on 10 gave 40.2. The probable
cause is the cost of waking idle virtual CPUs. etcd gained nothing from the same setting (19.0 both ways, one run).

The result, 41,000-45,000 at 280-310 us of CPU each, is twice the roofline's CPU. System calls and Pebble's compactions are the largest
parts of the difference. Dropping the two hashed keys of a proposal would nearly double the serial limit (state-layout.md).

## Large writes

Nothing helped. Writes a second, three runs:

| change | runs |
|---|---|
| none | 3,491; 3,381; 3,317 |
| start write-back every 512 KiB (923869a) | 2,494; 3,202; 2,949 |
| entries of 256 KiB | 3,709; 3,608; 3,342 |
| one proposal per entry | 3,367; 3,444; 3,235 |
| three times the log window | 3,855; 3,443; 2,890 |
| the heap ballast | 3,695; 3,225; 3,229 |

A data directory in memory gave only 3,651, so the benchmark's burst of 1.4 GB is not bound by the disk. In a profile, the leader's busiest
goroutines copy and encrypt entries for gRPC; a transport that does neither per 16 KiB frame is the next thing to try. A run four times as
long was bound by the disk: 1,646 a second, at 96% of its bandwidth as sampled in that run.

## Against etcd 3.7.5

The targets are 3x for small writes, 2x for large ones and 2.5x for reads. **All three are missed.** Three alternating runs on 32 cores:

| a second | first release | now | etcd | ratio now |
|---|---|---|---|---|
| 2 KB writes | 41,000-43,700 | 42,100-45,400 | 18,100-19,900 | 2.28-2.35x |
| 115 KB writes | 3,860-4,110 | 3,920-4,040 | 2,160-2,310 | 1.75-1.81x |
| reads | 137,000-139,000 | 142,000-152,000 | 69,000-74,000 | 2.06x |

With 256 closed-loop clients, 3x is a latency of 4.5 ms against the present 5.8 ms. The commit "Try Raft messages without gRPC, and time each
stage of a write" has the timers and the switches below. On a follower at 44,000 writes a second, as means:

| stage | ms | floor |
|---|---|---|
| the first command of an entry waits for it to close | 0.9 | 0 |
| the first entry of a batch waits for the running fsync | 0.8 | 0 |
| write and fsync | 1.0 | 0.3, for a 4 KiB write |
| waiting for the applier, and applying | 0.45 | 0.3 |
| the rest of an entry's 3.8 ms: four messages and their hand-offs | 1.5 | not measured |

The state lock, which was the first suspect, costs 20 us to take and 50 us to read under. Each row below has three runs, in thousands a second:

| change | 2 KB writes | 115 KB writes | reads | kept |
|---|---|---|---|---|
| none | 36.5, 40.5, 38.9 | 3.4, 3.4, 3.6 | 115, 127, 120 | |
| a gRPC buffer for each power of two | 42.5, 41.5, 43.3 | 3.8, 3.5, 3.6 | 128, 124, 135 | yes |
| that, and Raft messages on bare TLS | 43.5, 43.7, 43.2 | 3.9, 3.8, 3.9 | 146, 142, 136 | no: a second transport without a schema |
| bare TLS, and no batch interval | 44.8, 46.0, 42.1 | 3.7, 4.3, 3.5 | 146, 151, 146 | no: 14% more CPU |
| bare TLS, commits on followers, three read requests in flight | 46.1, 45.3, 45.3 | 3.7, 3.9, 3.8 | 155, 164, 161 | only the read requests |

Bare TLS saved a quarter of a large write's CPU and gained only 7%, so the earlier guess that gRPC's copies bound large writes was wrong.
The largest remaining part is the fsync with its queue. Direct writes into zero-filled segments should remove about 1 ms of it, at twice
the bytes written. That was not tried.
