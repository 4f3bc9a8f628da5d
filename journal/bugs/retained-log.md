# The log that is kept for a peer had no bound

**Found.** A model that tested replication found it as a lead: a follower compacted nothing for a peer that could not
use its log.

**Cause.** `CountSegmentsAfter` returned 0 once the needed entry was compacted, so the limit of 4 GiB never applied.

**Fix.** It counts from the first stored entry in that case.

**Test.** `TestSegmentsAreCountedAfterACompactedIndex` fails without the fix. No run wrote 4 GiB.

**Cost.** None.

## Exports

A second model found another path by reading. Every running export postponed the compaction by ten passes, so a peer
whose installation kept failing could stop it for good. Exports now keep the log only up to the same limit.
`TestLogIsKeptForAPeerOnlyUpToTheSegmentLimit` fails without that, with a limit of two segments. The deletion of a segment
still waits for the exports that began before it, which only a receiver that reads slowly on purpose can prolong.
