# A million roots, and 50,000 identities

## Problem

Both runs must acknowledge every honest request within 250 ms, in 512 MB. A million roots took 159-282 ms and 504-509 MB. The run with
50,000 identities admitted only about 30,000.

I assumed that the rest had missed the cutoff, and gave the flood a lead of 12 s. It then admitted 23,799 and 28,062. The cause was the
prover: after eight rounds of 500 ms it has all 60 receipts, and its validity proof closes the epoch. `long-identities` now uses
P = 2 s, and `long-identities-early` posts every root before the prover starts.

## Roofline

| | applier | memory |
|---|---|---|
| 1,000,000 roots | 130 ms of CPU to remove all, which writes and hashes 50 MB | 178 MB of claims, 50 of those writes, 40 of executable and 67 of Pebble's cache: 335 MB |
| 50,000 identities | eight proofs of 833 targets, at 3 us for an elimination and 5 for a body: 53 ms | 27 MB of claims and accounts, and the same 107 |

## Changes

None changes a write, so the state hash is the same. The last column is all the evidence that each has. Only their sum was timed in
alternation on a quiet machine.

| change | cause | its own effect |
|---|---|---|
| read bodies in parallel (c363b44) | point reads were 82% of the applier's time for proofs and garbage | a collection step with 50,000 identities: 7.4 and 8.0 ms before, 5.4 and 5.1 after. The next commit took 7.4 and 6.9, so this is within the noise of a busy 8-core machine |
| allocate a removal's writes at once (1e80980) | it allocated 189 MB for 50 MB | no measurable gain in time: 45 and 39 ms before, 32 and 57 after, for 200,000 claims |
| trim the log's cache (a4bc279) | 32 MiB stayed after the flood | live heap at the first proof: 263 MB before and 223 after, one run each, with the two above |
| copy a sparse segment in short updates (160eaed) | the applier waited 40-67 ms for the lock | not measured alone |
| grow sets at different lengths (0e4e3aa) | single entries took up to 245 ms late in the flood. I inferred that three sets were copied at once | none seen: the worst acknowledgement did not fall |
| less garbage while Pebble is large (5166aa7) | 516 MB with 125 MB live, and 160 MB in Pebble | that run against the 477-508 MB below |

I had expected the peak at the removal. In the run with 516 MB it came ten seconds later, while the garbage was deleted.

## Results

Three alternating runs on 32 cores, seeds 61701-61703, with no violation and every root admitted:

| row | measure | dae5c98 | 2db7a15 |
|---|---|---|---|
| `long-roots` | worst acknowledgement, ms | 189; 132; 201 | 190; 215; 182 |
| | of which the agents' | 186; 132; 145 | 116; 143; 104 |
| | memory, MB | 505; 505; 518 | 477; 508; 493 |
| `long-identities` | worst acknowledgement, ms | 217; 206; 200 | 187; 204; 211 |
| | memory, MB | 463; 455; 458 | 454; 450; 457 |
| `long-identities-early` | worst acknowledgement, ms | 207; 195; 192 | 150; 129; 108 |
| | memory, MB | 422; 429; 433 | 425; 425; 431 |
| `depth-200` | proof to the last root, ms | 44; 48; 53 | 92; 84; 105 |

The first three rows meet their targets, but only the early one clearly gained. A million roots have 4 MB to spare in one run, and their
worst acknowledgement is now a probe's, for a reason that I did not find. Next to try are a claim without its root (32 MB), a shorter
cache of large events (up to 18 MB), and sets in fixed chunks.

`depth-200` takes twice as long as at dae5c98. Voters now check each root, and the bridge fetches and saves each root's checkpoints,
in one call per root to every replica. In two traces on a busy machine, those calls and saves were about half of the time. One call per
range of roots is the obvious remedy, and was not built.
