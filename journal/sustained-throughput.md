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

## Where the time went

Single runs of ca4cd08 on 32 cores, with 800,000 small or 32,000 large writes:

| setting | 2 KB writes a second | their CPU time, us | 115 KB writes a second, for 6-7 s |
|---|---|---|---|
| default | 31,900 | 429 | 4,300 |
| `GOGC=400`, which also removes the memory limit | 36,700 | 367 | |
| that, with the data directories in memory | 54,900 | 331 | 5,460 |

So the disk and the collector were the two large costs. Profiles on a busy 8-core machine, with up to 200,000 claims, divided a small
write's CPU time into the signature 18%, Pebble's compactions and flushes 16%, the log 10%, the applier 6% and the memtable 4%. Two
thirds of Pebble's part were system calls that wrote 4 KiB each. Four copies of the payload were half of the allocated bytes.

A read had no large part: parsing 15%, the Go scheduler 15%, writing the reply 13%, admission 8%. The client needed 14 us, equally
spread. Reads are bound by their round trips.

## Changes

| commit | change | cost elsewhere |
|---|---|---|
| 65740ff | The leader answers a voter's read request without heartbeats where two voters are a majority. The request has its sender's term, so both were in that term after the read began. | None. Five voters, and requests of the second release, take the old path. |
| 65740ff | Entries are previewed when Raft appends them, not when it applies them, so a read of the latest root waits for no local fsync. | An uncommitted proof already ends the shortcut. |
| 7b9c256 | Pebble compacts level 0 after 8 flushes instead of 2, into a base level of 256 MiB, with blocks of 16 KiB. | A look-up that misses the cache takes a quarter longer. |
| 74f334e | Beyond 1,048,576 pending claims, each further one allows 192 bytes of garbage. | Up to 200 MB more at two million claims, and nothing at one million. |
| 53a736b | A long range of new roots is signed and verified in chunks of 32, on several processors. | Seven pushes instead of one for 200 roots. |

Pebble alone, with the keys of 1,500,000 proposals (850 MB), a flush every 18,000, and one run each on the busy machine. The chosen base
level lies between the last two rows.

| threshold; base level, MiB; block, KiB | compacted, MB | CPU time, s | look-up, us |
|---|---|---|---|
| 4; 64; 4 (the defaults) | 2,329 | 37 | 14.7 |
| 8; 1,024; 4 | 2,123 | 39 | 13.6 |
| 16; 64; 16 | 1,516 | 22 | 18.5 |
| 16; 1,024; 16 | 1,251 | 23 | 17.7 |

Ending each file at a table's boundary would let Pebble move the sequential tables without rewriting them. It was not built: an
idle deployment would then leave several tiny files for each epoch.

## Results

1e4915a and dae5c98 ran alternately on one 32-core VM, with new seeds. Each phase lasted 60 s, except the reads of dae5c98, which lasted
15 s. A cell has requests a second, p99 in ms, and the replicas' CPU time per request in us. No run had a violation.

| phase | 1e4915a | etcd | ratio | dae5c98 |
|---|---|---|---|---|
| 2 KB writes | 31,123; 23; 450 | 16,588; 58; 687 | **1.88x** | 28,877; 27; 549 |
| | 36,710; 19; 416 | 16,191; 68; 654 | 2.27x | 30,789; 30; 531 |
| | 38,745; 17; 398 | 16,086; 67; 650 | 2.41x | 31,766; 27; 513 |
| reads | 195,530; 2.9; 44 | 67,934; 9.6; 181 | 2.88x | 159,586; 3.2; 45 |
| | 205,607; 2.7; 43 | 75,982; 8.4; 173 | 2.71x | 157,470; 3.3; 45 |
| | 210,110; 2.6; 43 | 68,198; 9.6; 180 | 3.08x | 160,109; 3.3; 44 |

The first run misses the target. The VM's CPUs waited 208 s for the host in it, against 50 and 88 s in the other two and 14-19 s in the
shorter runs of dae5c98. Which phase had that wait is not known.

The large writes ran on a second VM, without dae5c98. No change was aimed at them.

| 1e4915a | etcd | ratio | stored, MB/s | plain synced appends, MB/s |
|---|---|---|---|---|
| 2,436; 318; 2,748 | 1,390; 739; 2,441 | 1.75x | 842 | 551 |
| 2,677; 311; 2,616 | 1,417; 774; 2,275 | 1.89x | 925 | 922 |
| 2,046; 365; 3,012 | 1,113; 740; 2,011 | 1.84x | **707** | 989 |

No run reaches 2x, and the third also misses 90% of the disk. The probe runs two minutes before arbiter's phase and varies by a factor
of 1.8, so it is weak evidence either way. That bursts reach 4,300 a second supports the disk as the limit.

On that VM, a cut-off leader at peak load was replaced in 515-611 ms in 30 trials, against a target of 700 ms.

## Each change's own gain

Without the leader's direct answer, and with all else, reads for 3 s reached 166,400, 152,500 and 160,500 a second. With it, alternately,
they reached 196,400, 188,300 and 196,000, which is 18-23% more. [reads-under-attack.md](reads-under-attack.md) has the preview and the chunks.

Pebble's settings and the garbage allowance were **not timed separately** on a cluster, because each sustained run takes two minutes. With
the rest of this release they raised the median from 30,800 to 36,700 writes a second, and cut its CPU time from 531 to 416 us. The
Pebble table and the `GOGC` row above are the only evidence for how that divides.

## Tried and not kept

d90b9ba has the switches. Each setting had three runs of 100,000 writes and 1.5 s of reads, but the host was oversubscribed, and the same
binary varied by a factor of three. These are the third and quietest round's figures, in thousands a second. They justify no change.

| writes | | reads, in the same run | |
|---|---|---|---|
| no switch | 31.4 | no switch | 134 |
| `O_DIRECT` and `O_DSYNC` for the log | 28.9 | a barrier also resumes all earlier batches of readers | 135 |
| that, with `fallocate` | 32.2 | at most three batches wait for a barrier | 157 |
| early commit on a LAN | 32.8 | one unanswered read request instead of three | 135 |
| no batch interval, at 10% more CPU | 32.2 | two, and resuming earlier batches | 147 |
| eight workers for submissions instead of five | 33.4 | one worker for queries, and resuming earlier batches | 162 |
| direct writes with `fallocate`, early commit and no interval | 36.6 | that, with one unanswered request | 149 |

Small writes are still at half of their roofline. The last row's write settings are the next thing to time on a quiet host.
