# A majority that must install a snapshot

## Problem

With one voter down and another behind the leader's log, no write commits until that one has installed a snapshot. With 200,000
pending roots this took 4.8-5.0 s. The target is 2 s.

## Roofline

The snapshot is 499 MB, mostly checkpoints. They are hashes that an attacker chooses, so compression can gain nothing.

| step | limit |
|---|---|
| start the process and hear from the leader | 0.1-0.2 s: a reconnection and a heartbeat |
| read, encrypt, send, write and sync, all overlapped | 0.5-0.6 s at the disk's 800-1,100 MB/s |
| rebuild the pending tree | 0.2 s, at one cache miss and one decoded record a claim |
| elect a leader again, and commit | 0.05-0.1 s |
| sum | 0.9-1.1 s |

This needs a link of about 8 Gbit/s. **At 500 Mbit/s the transfer alone takes 8 s**, and 2 s needs about 3 Gbit/s. The only way
around that is to let the voter acknowledge entries before it has the state. It would then count toward a majority while the leader
holds the only reachable copy of everything earlier, so it was not built.

## Where the time went

Temporary timers, in ms, one run a column on 32 cores:

| step | before | with changes 1-3 | with all four |
|---|---|---|---|
| start, open the old store, receive the leader's offer | 164 | 216 | 208 |
| the leader reads and encodes | 3,834 | 1,503 | 335 |
| the leader is in a write to the stream | 489 | 213 | 623 |
| the rest of the download, the last flush and the manifest | 516 | 48 | 44 |
| open the store and verify its tables | 230 | 46 | 50 |
| rebuild the pending tree | 649 | 402 | 270 |
| the rollback guard: a new boot and its handshakes | 12 | 7 | 6 |
| election, remaining entries and the first commit | 52 | 95 | 58 |
| sum | 5,946 | 2,530 | 1,594 |

The rebuild's code did not change. The last column also has Pebble's larger blocks (7b9c256). No time goes to hashing, because a
snapshot carries its state hash, and each record has only a CRC.

## Changes

1. **Keep segments open** (d406c7e). Bodies are keyed by hash and stored by arrival, so the one cached file missed on nearly every
   read. Maintenance closes the files every second. Otherwise the scrub would not notice a deleted segment.
2. **Write tables directly** (be1f8d1). The pairs arrive sorted, so up to six goroutines write and sync tables of 4 MiB, and Pebble
   ingests them. The memtable's path wrote each byte again in compactions. Unsorted keys are now refused, which meant sorting the
   rollup's first snapshot.
3. **Verify tables in parallel** (a6a2320). Skipping the check after an installation would have saved only 50 ms more.
4. **Read bodies in parallel** (1b6498e). One goroutine scans the keys, and eight resolve and encode chunks of 256 KiB.

The format is unchanged, byte for byte, so snapshots travel to and from the second release.

## Results

In three alternating runs on 32 cores, dae5c98 took 5,415, 5,410 and 4,937 ms, and 2db7a15 took 1,505, 1,565 and 1,477 ms.

Each change's own gain is clearest in the steps above, which it alone touches: 2.3 s for the first, 0.7 s for the second, 0.2 s for
the third and 0.8 s for the fourth. I also timed each commit on 8 cores at a load average of 9 to 57. That resolves only the first two:

| commit | seconds |
|---|---|
| before (bb99114) | no result, probably the trial's timeout of 15 s; 6.2; 11.9 |
| change 1 | 9.5; 4.5; 6.5 |
| change 2 | 2.7; 2.6; 5.1 |
| change 3 | 2.0; 3.2; 2.8 |
| before change 4 (00e27db) | 2.8; 2.9 |
| change 4 | 2.3; 7.7 |

## Not tried

The receiver's single stream is now the limit, at about 520 MB/s. Rebuilding the tree during the download would save 0.27 s, but its
records come after the bodies in key order. Sending segment files as they are needs a second format, and would also send dead bodies.

[catch-up.md](catch-up.md) describes the transfer that replaced this one.
