# Catching up at the speed of the link

## Problem

At 869c424, a voter behind its peers' logs downloaded the whole state, and started again after any interruption. With 5 GB at
500 Mbit/s that is 85 s for a voter that lacks 1%, and forever on a link that fails once a minute. A voter that the majority needed
also waited 800 ms for an absent witness before it began, so 200,000 pending roots took 2.0-2.2 s instead of 1.1-1.3 s.

## Limit

TCP, IP, Ethernet and TLS leave about 95% of 62.5 MB/s. The test state has 5,000,000 items of 1 KB, each in a numbered list and in an
index by hash, as releases are: 10,000,000 pairs.

| the voter lacks | link | comparison, both sides together |
|---|---|---|
| 100% | 84 s | none |
| 20% | 16.8 s | 11 s of CPU time, which can overlap |
| 1% | 0.8 s | 14 s of CPU time, or 4.6 s on three cores |

The comparison costs 2.8 s of CPU time a GB in `BenchmarkComparison`. A quarter is system calls, and a fifth the fingerprints.

## Options

The bytes are estimates for a voter that lacks 1%, or 50 MB. Only the last row was built.

| option | bytes | why not |
|---|---|---|
| Keep more log | about 50 MB | Any bound is exceeded some day, and a suspect disk may not replay a log. |
| Tag each key with its last log index | 50 MB | It needs tombstones and a new stored format, and trusts the old disk. |
| Copy the table files that differ | 5 GB | Replicas compact independently, so no two files are equal. |
| A digest for each block of 256 KB | 255 MB | New hashes land in every block of the index, so all 205 MB of it differ. |
| Digests of blocks, then of the pairs of those that differ | 50 MB, and 40 MB back | Two protocols, and a second scan of the index, for 40 MB on the idle direction. |
| **A fingerprint of 8 bytes for each pair** | 54 MB, and 80 MB back (measured) | Chosen. |

A stored Merkle tree would remove the scan, and so the 4.6 s. It would cost every write several hashes and random updates, and could
not vouch for a suspect disk.

## Design

- **The base is a clone.** The receiver links its tables and segments into a new generation, and ingests the changes there. That
  clone is also all the state that resumption needs: the next attempt compares it like any other base, with any peer at any index.
  There is no session, offset or pinned snapshot.
- **Gaps first.** Two seeks a table find the ranges in which the base has no key. They hold the new items of every list and the
  rest of an interrupted download, and fill the link in their own lane from the first moment.
- **Fingerprints are keyed.** Attackers choose checkpoints, so 8 bytes of an unkeyed hash could collide on purpose.
- **A window by delay.** The sender measures each frame's round trip, and keeps the least of each round 1 ms above the base.
- **The witnesses are asked during the download**, and the commit waits for them. Pings now carry the compacted index, so the voter
  needs no leader's offer.

`DownloadSnapshot` stays for releases without patches. It is the backup's encoder, and feeds the same staging generation.

## Results

All processes shared three cores, on a machine with a load average of 25 to 67, with their data in memory and CUBIC as TCP's
congestion control. The writes are 200 deposits a second. `scripts/catch-up.sh`, one figure a run:

| the voter lacks | ready after, s | share of the link | received, MB | writes, median and slowest 1%, ms |
|---|---|---|---|---|
| nothing, before each run | | | | 0.8-1.6, 1.1-2.8 |
| 5 GB | 86.5 | 92% | 5,084 | 3.2, 9.7 |
| 5 GB, and is killed halfway | 87.4; 87.1 | 91%; 91% | 5,090; 5,086 | 3.2-3.3, 11-12 |
| 1 GB | 18.7; 19.4; 18.4 | 85%; 82%; 87% | 1,020-1,022 | 3.3-4.5, 15-17 |
| 50 MB | 7.6; 5.6 | **10%; 14%** | 54-55 | 1.9-2.6, 13-15 |

The last figure of each of the last three rows is from the final code. A small difference misses the 80%, because the comparison
takes longer than its transfer. The others' writes take about 2 ms longer, which is one queue for the entry and one for its commit
index. I did not separate the causes of the slowest 1%. The receiver, the load and the script's polling run on the voters' cores.

Fault seed 1 had no violation. With 200 MB, a voter also caught up from two replicas of 869c424, and one of 869c424 from two of this release, each in 4 s.

200,000 pending roots on loopback, alternating on the same three cores, in ms:

| commit | runs |
|---|---|
| 9c0ecde | 1,228; 1,315; 1,501 |
| 869c424 | 3,260; 3,113; 2,397 |
| now | 1,238; **1,867**; 1,146 |

### Each change by itself

| change | before | after |
|---|---|---|
| the window, at a target of 2, 1 and 0.5 ms: median write during 1 GB | 7.4 ms at 869c424 | 5.2, 3.4 and 2.6 ms, each at 86-89% of the link |
| no wait for the start's verification before and after a download: 200 MB of 1 GB | 6.1 s | 4.7 s, with the target of 1 ms |
| the lanes alternate, and short answers are combined: 1 GB of 5 GB | 21.2 and 22.7 s | 18.7 s |
| rounds of at least 10 ms: 200,000 roots | 1.7-2.4 s | 1.5 and 1.9 s, beside 1.3-1.8 s without any window |
| no second verification of a downloaded state: the same | 1.5 and 1.9 s | 1.1-1.9 s, which is within the noise |

I kept 1 ms, because 0.5 ms was slower on the partial state (5.1 s against 4.7 s). The cap here is on the sender's own interface, where
Linux already limits the queue. A buffer in a router would cost 869c424 more, which I did not measure.

## Failures and wrong guesses

- **Deletions had no effect.** The tables had the writer options of Pebble's last level, which mark every tombstone but the first as
  obsolete. A test with 50,000 pairs passed, probably because a compaction ran first. The one with random tiny states caught it.
- **A voter adopted a fork.** My first early download took the peer with the highest index, which was a long fork of an earlier term.
  `TestLongerForkIsReplacedFromTheMajority` failed under the race detector. The source must now be the voter that would win an
  election, and that is checked again after the witnesses have answered.
- **The window oscillated** at a round trip of 40 ms, with a queue of 20 ms, because it reacted twice to one delay. Frames from before
  a change no longer count.
- **I blamed the CPU** for 70-75% with 1 GB. Samples showed a full link for 17 s and then an idle one for 5 s: each 20-byte answer of
  the comparison had waited for 256 KB of the other lane.
- A full disk ended the process in Pebble, because the log's creation no longer came first.

## The small gap has no fixed cost to remove

A voter that lacks 50 MB of 5 GB has 1.0 s to reach 80% of the link. One more run, on four cores of a machine with a load average of 75,
took 9.1 s, or 8%:

| phase | s |
|---|---|
| from the start of the process to the first byte | 0.3 |
| the comparison, with the transfer beside it | 8.4 |
| from opening the new state until the script, which polls every 0.2 s, sees it ready | 0.4 |

The guess that timers or handshakes take the time was wrong. The comparison is proportional to the state, and its profile is flat: 47% in
Pebble's two scans, 19% in the fingerprints, and 8% in verifying the tables. Three bounds each exceed 1.0 s, so no tuning meets the target.

- The 80 MB of fingerprints take 1.3 s on the link.
- The state is read three times, and those system calls alone take about 4 s of CPU time, scaled from `BenchmarkComparison`.
- A voter verifies its 5 GB before it votes, which takes about 2 s of CPU time, even if it lacks nothing.

| option | why it was not built |
|---|---|
| skip the tables that are older than the voter's index | Compactions erase sequence numbers and tombstones, and it would trust a disk that can hold a fork. |
| keep a log of 6% of the state, whose replay takes as long as a comparison | Every restart would scan up to 300 MB of log, and the verification would remain. |

The log already has the last 10 s and the last 20,000 entries, so a gap of 50 MB needs a comparison only if its entries average under 2.5 KB. A voter
that was down for that many entries of ordinary traffic is back a few seconds later than the link allows. The target stays missed.

## Why the log did not serve a small gap

The last paragraph above is wrong. The 20,000 entries were kept only as far as they fit one segment of 16 MB, and a peer's need counted only
while it answered pings. So after 10 s, any gap above 16 MB needed a comparison. The benchmark's gap can never come from a log, because it
installs two different states.

| | cost | for 5 GB |
|---|---|---|
| a comparison | 1.5 s a GB of state | 7.6 s |
| the verification at a start, before a replay | 1.0 s a GB of state, on one core | 5 s |
| a replay | 25-40 us a command, or the link | 50 MB are 0.8 s of 2 KB proposals, but 312,000 deposits |

So more log alone would have gained little. Two changes followed.

**The verification reads the state once.** It checked every table, and then scanned every pair for references to the log. The lists by which
segments are reclaimed already name those keys, so the scan now covers only their range. `BenchmarkVerification`, for 1 GB, alternately: 937 and
1,049 ms before, 445 and 494 ms after. The part that remains runs on half of the cores, while the scan ran on one. A lookup for each listed key was
rejected by estimate: it is slower than the scan for a state that is mostly bodies.

**The peers keep the log for a voter that is down,** up to a sixteenth of the state's size. A cluster without an absent voter keeps no more than
before, so its restarts scan no more log. The index is in memory, and a peer that restarts forgets it.

The first version counted only bytes. It served 312,000 deposits from the log, but their replay alone took 12 s, and its limit would have
allowed six times as many. Each write to the state now counts as 512 bytes, which at 5 GB allows 610,000 writes or 312 MB.

`RUNS=1down scripts/catch-up.sh` takes a voter down while the others commit. All runs had three cores, which other jobs shared, at a load
average of 160-290. **They show which path is taken, and their times can't be compared with each other or with those above.**

| the voter lacks | code | path | verification, s | ready after, s | received and sent, MB |
|---|---|---|---|---|---|
| 312,000 deposits | before | comparison | | 117 | 176, 90 |
| | the first version | log | 8.1 | 20 | 81, 3 |
| 50,000 deposits | before | log | 36 | 43 | 19, 4 |
| | now | log | 12 | 19 | 15, 2 |

The 117 s are probably starved-catch-up. By the first table, 50 MB of proposals now take about 2.3 s of verification on one core, or 0.6 s on
four, and 0.8 s of replay. That was not measured, because the script submits only deposits. **The time is still not proportional to the gap,
and 80% of the link is missed.** A voter would have to vote before it has verified its state, which [KD24](bugs/KD24.md) rules out, or replay
during the verification without acknowledging. Cheaper digests were not built: a stored digest of each range is a new format, and a suspect
disk would still be read whole.

On 12 cores that ran nothing else, a voter that was down for 50,000 deposits (8 MB) was ready after 1.4 s. One with an old disk that lacked 50 MB needed 5.9 s, which is
**13%** of the link. The others' slowest 1% of writes rose from 2-4 ms to 6 ms. Each is one run.

starved-catch-up stays open. `TestPacedStreamFillsTheLinkToAStarvedReceiver` gets 2.8% of the link, and is expected to fail. Only the kernel's
round trip can tell a scheduler's delay from a queue, and gRPC does not expose a stream's socket.

## Not done

A damaged base is discarded whole, although most of it may be intact. Every timed run had its data in memory, so a cold disk is
unmeasured: it must read the whole state once on each side, and the receiver's tables twice.
[bugs/snapshot-replaces-fork.md](bugs/snapshot-replaces-fork.md) stays open.
