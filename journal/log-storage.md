# Where the log and the checkpoints are stored

## Problem

A proposal has 2 KB of checkpoints, or 115 KB with one checkpoint per block. It must be in the Raft log before it is
acknowledged, and in the state until its claim ends. A flood of 20,000 is 2.3 GB and cannot stay in memory. The starting
design kept both the log and the state in Pebble, which writes each byte to its write-ahead log, to a table of the log,
to a table of the state, and again in every compaction. The floor is one write per replica.

## Options

`BenchmarkLayout` in commit 05ab028 has all four. It syncs one entry (32 small or 8 large proposals) and saves each proposal
under a random key, on one goroutine. Ranges are over six runs on a 32-core AMD EPYC VM, whose disk syncs 4 KiB in
0.19-0.30 ms and 4 MiB blocks at 1.1-1.2 GB/s (0.39 GB/s in the first run).

| layout | 2 KB: time | CPU | bytes written per byte | 115 KB: time | CPU | bytes written per byte |
|---|---|---|---|---|---|---|
| log and state in Pebble | 20-25 us | 37-44 us | 4.4-4.6 | 426-498 us | 1,098-1,223 us | 3.9-4.0 |
| the same with Pebble's blob files | 18-23 us | 30-37 us | 3.3-3.4 | 385-475 us | 934-1,153 us | 3.2-3.3 |
| segment files, and a copy in Pebble | 24-28 us | 40-47 us | 3.8-4.0 | 409-498 us | 787-974 us | 3.2-3.4 |
| **segment files, and a reference in Pebble** | 14-18 us | 10-12 us | 1.16 | 134-184 us | 73-104 us | 1.005 |

Segment files alone gain nothing: with 2 KB proposals they are the slowest of the four. The whole gain comes from the
reference, which needs a log with stable file offsets. It saves 3.5x the CPU for small proposals and 13x for large ones.

A first run on a shared 8-core machine showed equal times for all four (0.44-0.69 ms for 115 KB). That disk gives one
synced stream only 213 MB/s, and Pebble's extra writes ran beside it. CPU time and bytes written ranked the same there.

## What the reference costs

- A live body pins its segment. With reference counts alone, an attacker could pin 16 MiB per pending claim by surrounding
  each with claims that it then orphans. So a segment that is under a quarter live has its bodies copied into Pebble.
- A read checks the CRC of the whole body, although a fault proof needs only 64 bytes of it. A partial read would let a
  flipped bit convict a correct claim.
- The project owns about 500 lines of log code. In return the log records how much of it was synced, which is what tells a
  torn tail from damage (see recovery.md).

## Memory as a replica ages

`arbiter-bench age` samples the replica that is never restarted after each tenth of the epochs. One run each, on a busy 8-core machine:

| configuration | epochs | MB after each tenth |
|---|---|---|
| glibc's defaults | 200,000 | 227, 298, 287, 308, 317, 311, 318, 314, 314, 312 |
| a fixed mmap threshold | 200,000 | 203, 255, 282, 291, 292, 312, 313, 349, 339, 336 |
| that, and one malloc arena | 200,000 | 223, 252, 233, 248, 252, 264, 263, 233, 253, 255 |
| the present defaults, with one arena and GOGC=400 under the soft limit | 400,000 | 394, 442, 449, 449, 449, 443, 448, 449, 449, 468 |

Pebble's cache and memtables are bounded, but come from malloc, whose per-thread arenas each keep their own peak. The first guess was the
memtables and glibc's moving mmap threshold, and fixing that threshold alone gained nothing. The higher level of the last row is probably
garbage that the collector now leaves, since this benchmark writes without a pause. The cause of its last step was not examined.
