# tournament-1: one rollup node crashed every executor

**Found by** a model that tested the tournament, the agents and the executors.

**Symptom.** A node reported a head beyond the chain's, and served a ledger of one byte. Each executor panicked at each start.

**Cause.** The prefetch followed the highest reported head, and applied transfers to a ledger of unchecked size.

**Fix.** The cache checks the size. The head and the resolved epoch are the median of the answering nodes. Of two nodes that is
the higher value, because a majority's head would let one lagging node stop the prefetch. Other input could exhaust the
memory, by reading: a poll, a ledger and segment hashes now have size limits of their own, and a witness's RLP values are
counted before they are decoded.

A wrong guess: a malformed trie node was expected to cause a panic too, and gave an error. The execution of a witness recovers
from panics all the same, because the trie reads unverified nodes. No known input reaches that recovery.

**Tests.** `TestPrefetchRejectsALedgerWithAPartialAccount`, `TestOneNodeDoesNotSelectWhatIsPrefetched` and
`TestWitnessWithTooManyValuesIsNotDecoded`, in `internal/executor/witness`.

**Cost.** A segment is prefetched once the second of three nodes has it. A faulty node can still send 1 GiB for a segment or a
witness.
