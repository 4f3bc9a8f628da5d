# Sending each block's data once

At 869c424 every executor downloaded every epoch. On 19 machines with 500 Mbit/s links, eight full-size epochs took 360.6 s for
86 s of work: the slots waited for data 74% of the time, three hosts sent every byte, and 16 uplinks sent nothing
([time-before-split-proofs.md](time-before-split-proofs.md)). This file replaces the design in [rollup-witnesses.md](rollup-witnesses.md).

"Simulated" is the real placer with ideal links and no compression (`go test -v ./internal/fleet/placement`). "Measured" is
`scripts/data-plane.sh`: real rollup nodes, executors and workers in network namespaces with capped links, caches in tmpfs, and
no proofs. All 22 or more processes shared four cores of a busy machine, which were saturated for much of each run.

## Roofline

A link carries 62.5 MB/s, and the three hosts' caps 93.75 MB/s. A ledger has 64 MB, and an epoch's blocks 1,296 MB.

| Design | The hosts send, for an epoch | Time at their cap |
|---|---|---|
| Each of 16 machines downloads everything | 21.8 GB | 232 s |
| A witness for each job | 5.1 GB | 55 s |
| Blocks once, and a ledger for each of 16 workers | 2.32 GB; 5.1 GB from 60 workers on | 25 s |
| Blocks once, one ledger, and each worker derives the next one's | 1.36 GB | 14.5 s, but the chain has 1.2 s for each hop: 19 s for 16 workers, 72 s for 60 |
| **Blocks once, and 8 ledgers** | 1.81 GB | 19.3 s |
| **The same, compressed** | 1.05 GB, measured | 11.2 s |

A worker with 7 slots consumes 7.6 MB/s of blocks, an eighth of its link. So with data in place no row is limited by a link, and
with empty workers only the hosts' links matter. A fleet of 133 slots proves an epoch in 9 s, which is faster than the hosts can
send one. A backlog is therefore fast only as far as it was placed beforehand: 16 workers with 8 GB hold about 20 epochs.

## Stripes

| Option | Verdict |
|---|---|
| A stripe for each worker, in proportion to its slots, with ledgers passed along | Not built. Each join moves every boundary, and each moved start needs a ledger. The chain of ledgers is serial, and one slow worker stalls all after it |
| An owner for each object by consistent hashing, which peers read through | Not built. It needs no announcements, but each join makes new owners download what an old one has |
| **Eight fixed stripes, and any number of holders for each** | Kept. The hosts' bytes are the same for every fleet, warm or empty, and a plan is a function of what the caches hold |

The price is granularity. A worker downloads 226 MB even if the fleet is so large that it will prove one segment. And 23 workers
divide unevenly over eight stripes, which is why the next epoch has at least four holders of each: 16 workers then have two
stripes each, and work can move between any two. The planner's request for a single segment corrects the rest. It costs a ledger,
which a peer derives, and the blocks: 1.4 s.

An epoch at position n of the backlog is spread over 1/(n + 1) of the slots, and at least 16 workers. With 125 workers and 20
epochs, none holds more than six stripes.

| Simulated, three epochs from empty | Each segment of the first is on a worker | All placed | The hosts send |
|---|---|---|---|
| 16 workers | 20.1 s | 59.2 s | 3 x 1.81 GB |
| 125 workers | 20.1 s | 59.9 s | the same |
| 1,000 workers | 19.8 s | 66.5 s | the same |

## Who decides a transfer

The placer orders every transfer, one at a time for each cache. Letting caches pull from a list of holders was rejected, because
"once from the hosts" needs someone who knows what is in transit. Caches announce their whole state to every executor and obey the
oldest, so there is no handover: in the simulation a new placer moves no byte. An executor beside a rollup node obeys only itself,
and still caches whole epochs, so the three hosts lose nothing and no stolen executor directs their caches.

## Checking

A manifest names the hash of each block's chunk, and the parent block, whose ledger root identifies the ledger. A cache takes the
manifest of a majority of the nodes.

- A chunk has its own hash although a block has a body hash, because the body hash omits the trie nodes. A peer could drop some
  unnoticed until the task.
- A ledger is one object, checked by its Merkle root. Hashes of pieces would make a node rebuild 64 MB for each manifest, and a
  derived ledger needs no work from the node at all. A lying holder wastes at most one ledger's time.
- This replaced the background re-execution of cached segments against the arbiter's seals, which took 1-2 s of CPU time for each
  segment, and which a holder of one stripe could not do. With one or two nodes, a wrong manifest is now found only by the task.
  That task downloads its witness and drops the epoch.

The download of a whole witness from one node after another stays, with its race. It is the only path that needs neither a
manifest nor a majority, so it keeps "one honest node suffices", serves small blocks, and works with nodes of 869c424. The prefetch
no longer uses it. Merging the two was rejected: one stops at the first wrong chunk, and the other can't judge a byte before the task.

## Measured: 16 empty workers, one epoch

| Change | Each segment is on a worker | Four copies | The hosts send | Ping between hosts, p99 |
|---|---|---|---|---|
| First version, one public download at a time on each node | 22.9 s | 28.0 s | 1.81 GB | |
| The workers' own capacity at the nodes (four runs) | 22.8-24.1 s | 27.1-30.2 s | 1.81 GB | 0.6-0.8 ms |
| with a cap of 400 Mbit/s (two runs) | 18.9-19.0 s | 21.6-22.8 s | 1.81 GB | 3.6-5.2 ms |
| with 4 workers; 48 workers | 22.8 s; 29.8 s | 47.7 s; 30.4 s | 1.75 GB; 1.81 GB | 0.1 ms; 2.5 ms |
| **Compression** (three runs) | 18.3-19.7 s | 23.7-24.6 s | 1.05 GB | 0.1 ms |
| with 8 workers | 14.9 s | 27.4 s | 1.05 GB | 0.1 ms |

What stands between these and the limit: about 1.5 s until the workers have started and the plan exists, and the four cores. A sample of
each second showed the hosts' links at their cap except while the cores had no idle time. A worker uses 3 s of CPU time for its 450 MB,
so 16 of them need 12 s of four cores.

The workers' own capacity gained no speed. It stays because one anonymous slow reader could otherwise hold a node's only public
download for a minute.

The cap stays at 250 Mbit/s. A replica's public bandwidth and 400 Mbit/s exceed the link, and anyone can use both. Compression gave
the same gain here without that risk. zstd takes a ledger from 64 MB to 17-20 MB in 0.3 s, and a segment from 21.6 MB to 15.6 MB in
0.09 s, which is 8 s of the hosts' CPU time for an epoch. Those ratios belong to this chain's data, so the bound of 1.81 GB does not
rely on them. Peers don't compress, because their links are not the limit.

## The object store

The same placer orders the transfers. The first holder writes each object to the bucket under its hash, and the others read it there.
SeaweedFS shared the four cores. I did not find out why even the fast store gains so little from the compression.

| Source | Each segment is on a worker | Four copies | The hosts send |
|---|---|---|---|
| Peers, uncompressed | 22.8-24.1 s | 27.1-30.2 s | 1.81 GB |
| A store with 10 Gbit/s | 38.8 s | 48.4 s | 1.81 GB |
| A store with 500 Mbit/s | 41.2 s | 126.7 s; its link needs 87 s | 1.81 GB |
| The same two with compression | 36.9 s; 41.3 s | 43.6 s; 113.6 s | 1.05 GB |
| 500 Mbit/s, uncompressed, with the peers' timeouts | 74.0 s | 145.2 s | 4.40 GB |

Peers are the default: they are faster, and need no server. The last row was my mistake. A slow peer should be left for another, but a
slow store is slow for everyone, and leaving it sent the load to the hosts. Without peers or a store, the hosts send one copy for each
holder.

## On 19 machines

Three hosts and 16 workers with 7 slots each, 8 cores and 500 Mbit/s, with real CPU cost. Each row is the first run.

| Case | 869c424 | Limit | Measured | The hosts send, for an epoch |
|---|---|---|---|---|
| Eight epochs, placed beforehand in 117 s: the last root | 360.6 s | 71 s | 88.0 s | 1.09 GB |
| the first root | 40.1 s | 9 s | 14.4 s, which misses the target of 14 s | |
| One epoch, and workers that start with the attack | 94.9 s | about 20 s without compression | 21.9 s | 1.06 GB |

In the first case the slots waited for data 3% of the time, instead of 74%. But the data plane kept working during the attack, and the
worst honest acknowledgement took 320 ms, against a target of 250 ms:

- Each epoch that became the next one was raised to four copies, although every slot was busy and its tasks were placed. Each worker
  wrote 2 GB. Copies beyond two now go only to workers whose slots are mostly idle.
- Each host's executor moved its three whole epochs along, which read 8 GB and wrote 10-11 GB, to prove about 9 segments of each. Its
  leaves took up to 28 s for 19 s of CPU time. While it is busy and has less than a quarter of the slots, it now downloads only the
  witnesses of its tasks. Three hosts without workers prove a third of each epoch, and still cache all of it.

Together those two changes took the CPU time from 10,323 s and 10,187 s to 9,953 s. The last root came after 86.2 s, against 88.0 s and
83.3 s, and the first after 12.9 s, against 14.4 s and 12.9 s, so no gain in delay is shown. I did not measure them separately.
[time-with-workers.md](time-with-workers.md) has the time tables.

## Failures and wrong guesses

- With 5 of 16 links cut after 8 s, every segment was on a worker after 31.6 s and 33.6 s, because others waited 11 s for the lost
  workers' transfers. A cache now announces itself twice a second during a transfer: 24.0 s and 29.7 s, and in the simulation 23.4 s
  against 27.3 s. The measured times still count a lost worker's segments until its connection ends, after up to 20 s.
- I expected small blocks to cost the nodes CPU time. The fault was connections: 333 workers with 8 jobs each opened 2,664, the node
  evicted some, and those jobs failed. A worker now runs two such downloads at a time. With one iterator for a segment's transactions
  instead of 60, `BenchmarkBurstOfSmallWitnesses` takes 0.2 s, and 0.27 ms of CPU time a job for both sides.
- A request for a segment that nobody had yet took its own ledger from the hosts. An empty fleet with idle slots would have done that
  for every segment. Such a request now starts at its stripe's ledger.
- By reading: the workers' certificate allowed 65,000 streams with an inventory of 1 MiB each in an executor's memory. Now there are
  4,096, with 8,192 values each.
- A cache that was the only one, and slower than the placer's timeout, counted as unreliable and got no further stripe.
- A task waited 3 s for a transfer of a segment beyond the placer's window, which nobody would order.

## Not done

- Whoever has the workers' certificate can slow the placement down, with new connections that claim data or accuse honest holders.
  The worst result is that every holder downloads from the hosts, or that only the executors have data.
- A stolen executor can claim to be the oldest, and then empty the workers' caches or leave them without orders.
- A chain with a small ledger and full blocks of signed transactions is not placed, and its witnesses have no block starts, so each
  leaf replays the segment's earlier transactions.
- A cache does not survive a restart. It refills from its peers.
