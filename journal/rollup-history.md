# Serving checkpoints and any pending segment

Measurements are from a 32-core AMD EPYC VM, as the range of three runs, unless stated otherwise.

## Pre-states

An executor may need any of the 12,000 segments of 200 pending epochs, within 20 CPU-seconds. By arithmetic, a 64 MB ledger
for each takes 768 GB, and the transfers another 259 GB. So the node regenerates transfers from the seed, stores a few
snapshots, and replays from the nearest one without hashing: 1.3 ms a block instead of 16. The executor checks the result
against the pre-root.

`arbiter-bench rollup --blocks 3600 --executor-slots 24`, with the two commits alternating:

| | One snapshot per epoch, 6 witnesses at once (8b25980) | One per 900 blocks, 4 at once (07d838b) |
|---|---|---|
| Last segment: the node's CPU time | 4.6-5.6 s | 1.3-1.5 s |
| Last segment: the executor's CPU time | 1.2-1.4 s | 1.1-1.4 s |
| 24 segments at once, elapsed | 14.0-15.3 s | 8.1-9.4 s |
| The node's peak RSS | 1.66-1.72 GB | 1.31-1.40 GB |
| Disk use after one epoch | 32 MB | 110 MB |

The first design met the budget. But the executor waits while the node replays, an attacker chooses the segment, and that
wait is excess delay on top of the proof cost. The second is the default, and `chain.blocks_per_snapshot` selects either.

200 full-size epochs were not produced, because that takes over three hours. A witness reads only its own epoch's snapshot,
so its cost should not depend on the number retained. Their disk use would lie between 22 GB, at the first epoch's
compression ratio, and 51 GB, with none. On the small chain with 20 retained epochs, disk use stayed at 46-64 MiB from epoch
100 to epoch 400.

Remaining limit: the node builds four full-size witnesses at a time, so the last of 24 simultaneous jobs starts about 7 s late.
[rollup-witnesses.md](rollup-witnesses.md) removes it.

## Checkpoints

Agents need an epoch's checkpoints before they can propose. op-node's response repeats the whole sync status for every block,
and go-ethereum's server handles a batch serially. Hence `rollup_getEpochs`, which returns one stored byte string per epoch.
The client falls back to batches on a node without it. From `BenchmarkGetCheckpoints`:

| Request | Batched `optimism_outputAtBlock` | `rollup_getEpochs` |
|---|---|---|
| 60 checkpoints | 8.9-10.0 ms | 0.45-0.51 ms |
| 3,600 checkpoints | 400-453 ms | 5.4-5.9 ms |
| 200 epochs of 60 | 1,572-1,617 ms | 19 ms |

## The executor's overhead

On the small chain, a proof with no padding takes 1.9-2.3 ms from call to receipt (`BenchmarkProve`). With a proof cost of
1 s, one proof takes 1,006 ms, and 24 proofs on 24 slots take 1,061-1,075 ms.
