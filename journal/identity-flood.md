# Acknowledgements during a flood of 50,000 identities

`arbiter-bench run --identities 50000 --proof-cost 500ms` on 32 cores delayed the prover's proofs by over 1 s. The target
is 250 ms. The first guess was the cost of eight proofs that each eliminate about 400 identities.

## Where the time went

A CPU profile on a busy 8-core machine put 64% of the applier's time in point reads of the store. Fault proofs took 28%
of the applier's time, mostly for their targets' bodies, and garbage collection 27%. The eliminations themselves took
under 7%, so the guess was wrong.

A temporary log of each proof showed the cause. Once the prover had a segment's receipt, it sent a new proof for every
few claims that arrived, and had up to 12 proofs of one segment in flight. A replica admits one proof of a segment per
commit, because the first can turn the next into junk. The last of 12 therefore waited for 12 commits of a saturated log.

## Changes

1. While a segment has a proof in flight, its new targets wait in the prover and share the next proof.
2. The applier reads a first proposer's account once instead of twice, and looks for no retry if the account has never
   had a proposal released. No write changes.

Three alternating runs of each, with no violation:

| | Before | Both changes |
|---|---|---|
| Agents' longest acknowledgement, ms | 1,182; 1,135; 1,004 | 230; 216; 241 |
| Other honest clients' longest acknowledgement, ms | 495; 259; 269 | 239; 211; 196 |
| Duration of the flood, ms | 4,882; 4,773; 4,970 | 4,480; 4,439; 4,458 |
| Start of the flood before the deadline, ms | 4,227; 3,925; 4,282 | 3,636; 3,431; 3,908 |
| Excess delay, ms | 340; 508; 291 | 605; 832; 356 |
| Replica's peak memory, MB | 420; 431; 423 | 419; 420; 420 |

The excess delay rose because the benchmark calibrates the flood's start, and a faster replica lets it start later. From
that start to the root took 4,433 to 4,573 ms before, and 4,241 to 4,264 ms after; eight rounds of proofs need 4,000.

The two changes were not timed separately. The timed build kept the waiting targets in the schedule's common list. They
moved to their segment afterwards, so that they don't count as held proofs.

## Not tried

The margin is only 9 ms. The next candidate is to read the targets' bodies outside the applier's lock. The peak of 495 to
515 MB with 1,000,000 roots is unchanged by this work and was not measured again.

## The third release: a window that shrinks

At dae5c98 the slowest acknowledgement was an honest first proposal's, not a proof's. Temporary timers split its 407-433 ms into
about 150 in the log and 260 before it, with no long wait in a queue. Its deposit had just gone through another replica, so I infer
that it waited for the applier twice: behind a read barrier, and then in the log.

The roofline is the applier, one goroutine. It was 66% busy, and 62% of that was point reads for proofs' targets, accounts and the
archiving of evidence. Each command also carries a budget of garbage collection, so a full window of 3 x 128 proposals takes several times
longer during mass eliminations. The floor is the wait for a few batches of proofs, which take 30-38 ms each.

Now a small command counts four times against the window for 100 ms after a view has waited 10 ms for the applier (e6ccd49). The
log's latency would have been a simpler signal, but it is also high between distant replicas. 32 cores:

| commands in a window while slow | worst honest acknowledgement, ms | of which the agents' |
|---|---|---|
| 128, as before | 434; 366 | 220; 238 |
| 32 (chosen) | 230; 212; 262 | the same |
| 16 | 277 | 277 |

The worst is now a proof's, and one run of three still misses. Small writes ran at 42,600 and 35,900 a second, against 41,200 and
42,100 for dae5c98 in alternation; two runs can't show whether the low one is this change. With 1,000,000 roots, single entries take
145-167 ms to apply. Two runs on 16 cores gave 163 ms before the change and 342 ms after it, which I did not diagnose.
Later [runs in alternation](third-release-figures.md#did-the-shrinking-window-slow-anything) showed neither slowdown.
