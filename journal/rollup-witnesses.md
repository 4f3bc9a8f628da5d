# Getting 60 full-size witnesses to their slots in a second

[data-placement.md](data-placement.md) has the design that replaced this one.

The target is a dispute of all 60 segments of a full-size epoch, opened at the deadline and settled in 21.5 s with proofs of
20 s, on 8 executor machines with 500 Mbit/s links. At 41e9406 each job downloaded its witness, and 24 jobs on one machine
already waited up to 7 s with no network between them.

## Roofline

These figures are arithmetic. A link carries 62.5 MB/s.

| Bytes | Origin | Size |
|---|---|---|
| The ledger before a segment | a snapshot on the rollup node, plus a replay of up to 900 blocks | 4,000,000 x 16 B = 64 MB |
| A segment's inputs | the rollup node | 60 x 30,000 x 12 B = 21.6 MB |
| Trie nodes, the parent block, 60 segment hashes | the rollup node | a few KB |

| Design | Crosses the network after the dispute opens | Floor |
|---|---|---|
| A witness for each job, from 1 node | 5.1 GB | 82 s |
| The same from 3 nodes | 5.1 GB | 27 s |
| The same from any number of nodes | 685 MB into each machine | 11 s |
| One ledger for each machine, which proves 8 adjacent segments | 237 MB into each machine, 1.8 GB in all | 3.8 s; 9.6 s from 3 nodes |
| Only the inputs, with the state somehow free | 173 MB into each machine | 2.8 s |
| **Each machine has the epoch's first ledger and all its inputs beforehand** | nothing | the local derivation |

No transfer that starts with the dispute fits in one second, so a smaller witness doesn't help. Overlapping the transfer with
the proof would fit, but only by spending proof time before the data exists, which a real prover can't do.

Prefetching costs each executor 1.36 GB per epoch: 3 Mbit/s at one epoch an hour. A restarted executor needs at least 22 s for
an epoch, and 8 that restart together need 58 s from 3 nodes. A challenge window is far longer.

## Design

An executor follows the chain segment by segment, without waiting for the seal, and applies the transfers to its own ledger
without hashing. It keeps the inputs, and a copy of the ledger whenever the inputs since the last copy are as large as the
ledger: every third segment, or 2.6 GB per epoch. A job reads one copy and replays at most two segments. That time is not
part of the proof cost. The job then hashes the whole ledger against the pre-root, hashes the inputs against the seal and
executes them, exactly as with a downloaded witness, so a wrong cache costs only a download.

Rejected without a build:

| Option | Reason |
|---|---|
| Generate the transfers on the executor from the chain's seed | It removes 95% of the bytes, but only because this rollup's traffic is synthetic |
| Prefetch only the segments that the prover will place on the machine | After the loss of a machine its jobs go to executors that lack them, at 1.4 s or more each |
| A ledger copy for every segment | 5.1 GB per epoch, to save the replay of two segments |
| Keep the cache in memory | Three epochs take 7.8 GB, and Go's collector may double that. The page cache gives the same reads when memory is free |
| Verify during the prefetch, and skip the check in the job | It would move part of the proof's work ahead of the request |

Two provers that dispute the same epoch would need 120 slots, so an executor runs equal jobs once.

## Measurements

`arbiter-bench rollup --blocks 900 --executor-slots 15 --proof-cost 3s` on a 32-core AMD EPYC VM, over loopback, with the two
commits alternating, as the range of three runs. Accounts, blocks and segments are full-size.

| | 41e9406 | With the cache |
|---|---|---|
| 15 proofs at once, each downloading its witness | 7.13-8.52 s | 7.28-7.82 s |
| 15 proofs at once, prefetched | | 3.40-3.51 s |
| Prefetching those 15 segments | | 2.9-3.1 s; 2.8-3.0 CPU-seconds on the executor and 1.2-1.5 on the node |
| One proof of the last segment, downloading | 4.39-4.45 s | 4.40-4.67 s |
| The executor's peak RSS | 1.75-2.37 GB | 2.64-2.92 GB |
| The node's peak RSS | 1.33-1.47 GB | 1.54-1.70 GB |

So a prefetched witness adds 0.4 to 0.5 s to the proof cost, against 4.1 to 5.5 s. The cold case has not improved, and on
500 Mbit/s links the table above bounds it. It arises in the first minute after an executor starts, and for epochs beyond
`cache_epochs`. The CPU time of a download used to count toward the proof cost, and no longer does.

A test with one corrupting node and one honest node found that the prefetch asked the corrupting one forever. It now moves on
after a failure. A node whose data is well-formed but wrong still spoils the cache unnoticed, and its jobs then run cold.
