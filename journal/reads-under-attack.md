# Reads during a flood

## Problem

At 5,000 reads a second in the combined attack, the p99 was 175-184 ms against a target of 10. Junk alone gave 4 ms, and the
flood alone 48 ms.

## Changes

On 32 cores, without the leader kill. Each row adds to those above it.

| change | p99, ms |
|---|---|
| queries no longer wait for room in the log, and proof targets are read outside the state machine's lock (6b9a2b7) | 109 |
| an eighth as many small commands in flight; the byte limit stays, for large ones (68d6f4c) | 34 |
| ten processors (5c62490) | 25, 23, 26, 29 |
| a read of the latest root skips committed entries that cannot resolve an epoch | 21, 17, 17 |
| two workers take only queries, and half of the processors take submissions instead of three quarters (fd7d374) | 11, 10, 13 |

The guess after the third row was the proof that removes 30,000 claims in one entry. A timeline of the slow reads refuted it: about 3% of
them fell there, and the rest during the flood, behind entries that held only proposals.

## Why skipping is linearizable

The reader still gets a commit index from a majority. Only a proof or a deadline resolves an epoch, so if no entry between the applied
state and that index has a proof or reaches the earliest possible deadline, the applied state has the same latest root.

A quorum read of each replica's resolved epoch was considered and not built. It would order certified roots, but a client can learn of a
resolution from one replica's acknowledgement of its proof, before a majority has applied it.

## Cost and what is left

The smaller window limits bulk writes between distant replicas: 80 ms apart, 30,000 proposals take 12.5 s instead of 2.3 s. An honest
chain of 200 still fits one window. Later runs gave a p99 of 12-17 ms, so the target is still missed.
