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

## The third release, at first

The roofline is one round trip between replicas, well under 1 ms. The run has about 31,000 reads, so 310 may exceed 10 ms. Five runs on
32 cores gave a p99 of 16.6, 10.9, 21.0, 12.0 and 10.0 ms, with no change aimed at it. On 16 cores, where the proofs and the flood
saturate the machine, it is 30-38 ms.

In the 10.9 ms run, 113 slow reads fell at the resolution: its entry took 10-23 ms to apply, and the 200 certificates 19-36 ms more.
About 260 fell in the flood. An execution trace of a flood showed no lock on the path. It showed a collection every 400 ms, with 9-21 ms of
marking, and single slices of the Raft loop of 3-11 ms. Halving the workers for submissions gave 13.7 ms in one run, which is within
the spread, so I left them. Next to try: certify the newest root first, and allocate less for each proposal.

## Fewer waits on the path

65740ff and 53a736b remove a round trip, the wait for the local fsync, and the serial certification of 200 roots
([sustained-throughput.md](sustained-throughput.md)). The binaries ran in turn on 32 cores, for three rounds, each run with a new seed.

| binary | p99, ms | median |
|---|---|---|
| dae5c98 | 11.42, 12.62, 8.43 | 11.4 |
| 1e4915a | 8.30, 7.48, **10.03**, 8.44, 7.46, **26.98** | 8.4 |
| that, with reads waiting for the local fsync | 9.17, 8.78, 8.88 | 8.9 |
| that, with one push for all roots instead | 9.24, 10.93, 8.59 | 9.2 |

The median is now within the target, but two of six runs miss it. Each change's own gain is smaller than the spread. The cause of the
27 ms is unknown: the host was quiet, and no timeline was kept. One stall of about 90 ms would suffice.
