# State machine layout

## Problem

The state machine has four constraints that pull apart: 40,000 proposals a second on one core; 2.3 GB of pending
checkpoints in 1 GB of memory; one proof that ends 200,000 claims within 250 ms; and a sequence of writes that is the
same on every replica, restarted or not, because the state hash is computed from it.

All figures are from `go test ./internal/tournament -run '^$' -bench Attack -benchtime 1x`: the production store,
60 checkpoints, 64 commands an entry, three runs each, on an 8-core AMD EPYC VM that ran other builds meanwhile.
They exclude the log append and background compaction.

## Design

- A proposal makes three writes and, until its epoch has seen a removal, no read: the claim record under its sequence
  number, a reference to the body in the log, and the submission ID. Events, results, payouts and the garbage queue are
  lists stored in chunks, so a log entry shares a few keys for them.
- The retry look-up is skipped when the rules accept a command and no unresolved epoch has had a removal. Only then
  can't an accepted command be a repetition.
- An account stores its version minus its pending proposals. A proposal raises both by one, so it writes no account.
- A removal changes memory and appends 18 bytes a claim to the garbage queue. Later entries delete the keys. Deleting
  them at once was never built: the 196 steps that do it take 0.7 to 1.1 s together.
- Results expire in generations (all results so far, one day after the then last sealed epoch resolves), which needs no
  index by time. They live longer than one day for it.
- Resolved claims keep their checkpoints, about 2 KB an epoch, so that an audit can recompute the chain of claim IDs.

## First version

| Attack | Proposals/s | The proof's entry | Open | Heap a claim |
|---|---|---|---|---|
| 50 identities, 200,000 claims | 63,000-73,000 | 215-280 ms | 272-299 ms | 344 B |
| 5,000 identities, one validity proof | 46,000-54,000 | 22-24 ms | 19-24 ms | 528-739 B |
| 51 chains of 200 epochs | 74,000-84,000 | 8-10 ms | 12-17 ms | 378-387 B |
| 51 chains of 2,000 epochs | 52,000-65,000 | 94-128 ms | 231-270 ms | 369-381 B |

I had estimated 30 to 60 ms for the large proof, from instruction counts. It was cache misses and page faults.

## Making the large proof faster

| Change | The proof's entry | One collection step |
|---|---|---|
| First version: four passes over the claims, and a sort through pointers | 215-280 ms | 4.9-5.7 ms |
| Two passes, and a sort of copied keys | 161-275 ms | 4.8-5.8 ms |
| Also: the store hashes its write buffer every 64 KiB instead of growing it to 10 MB | 92-133 ms | 3.6-5.1 ms |
| Instead of one sort, one per account, which finds its input sorted (8a03a50) | 115-168 ms | 5.9-8.7 ms |

I expected the last row to win, since it removes the n log n. It lost: in global sequence order the removal walks memory
in allocation order, and the collector deletes adjacent keys. The single sort stayed.

With that code, the proof's entry for the four attacks above took 118-151, 12-22, 6-8 and 43-63 ms.

A fault proof reads each target's whole body. With the benchmark changed to 3,600 checkpoints and 1,024 targets, the
largest possible list, its entry took 69 and 91 ms in two runs.

## Hashed keys

Half of the apply time is Pebble's memtable search, for the two keys that are hashes. A throwaway build without them
applied 119,000-145,000 proposals a second against 60,000-82,000, in alternating runs. A real version would need both
indexes in memory, behind the lock that blocks apply, and would write them later anyway. That is 4 to 8 us a proposal
beside 70 us for its signature, so the hashed keys stayed.

## A million claims

At 41e9406, 1,000,000 pending claims took a replica to 1.4 GB. The target is 512 MB.

| Change | Heap a claim | The proof's entry, 200,000 claims |
|---|---|---|
| Before | 341-343 B | 92-124 ms |
| A 128-byte claim whose children and further backers are allocated on demand, and 8-byte index keys | 167-172 B | 88-103 ms |
| Also: read the pending list instead of sorting, when a proof cancels an eighth of it | 167-170 B | 59-106 ms |

These ran at a load average of 20, so the last gain is within the noise. A profile of 1,000,000 claims had shown the sort
as 0.13 s of 0.33 s. That entry took 0.42 s in all, and causing one costs an attacker 250 bonds. Spreading a removal over
several entries would bound it, but needs counts per subtree and deferred events, and was not built.

The whole replica was then measured on a 32-core AMD EPYC VM, three runs a row, with `arbiter-bench run --identities 250
--roots-per-identity 4000 --entry early --proof-cost 500ms --executor-slots 8`.

| Build | Window | Peak RSS | Slowest honest acknowledgement |
|---|---|---|---|
| The above, with a soft limit on the Go heap | 70 s | 597-649 MB | 165-172 ms |
| A tighter soft limit | 34 s | 544-594 MB | 169-250 ms |
| Also one glibc arena, and memtables from mmap | 34 s | 523-544 MB | 178-226 ms |
| Also an index of pointers without keys | 60 s | 495-515 MB | 162-208 ms |

The rows with a 34 s window end before most of the garbage is collected.

With 50,000 identities the cost is per target instead: about 28 us, of which 70% reads the claim's body and 13% extends
the payout hash chain. Eight fault proofs of 833 targets that finish together took 247-436 ms to acknowledge. Opening
the log segment for each body was 30% of that, and the log now keeps it open: 213-250 ms, at 430-434 MB.

The target is still missed when those identities flood at the deadline (`--entry last`), so that proofs and proposals
compete: 984-1,122 ms, with 25,000 to 28,000 of them admitted before the cutoff. The cause was not profiled. Smaller,
paced proofs are the next thing to try.

## What the tests found

The test harness applies every entry to two machines and reopens one of them each time. The 60 vectors and the first
100 random runs passed. Run 667 did not: a live machine held an account's proposals in the order of proposing, a reopened
one in the order of the claims, and an elimination cancelled them in that order. The replicas' state hashes would have
diverged after a restart. That is why cancellations are sorted at all. `TestCancellationOrderDoesNotDependOnRestart`
keeps the case.
