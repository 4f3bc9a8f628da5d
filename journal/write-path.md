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
