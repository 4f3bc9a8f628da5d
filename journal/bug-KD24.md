# A replica joined before it had found its damage

The manual once named this limit (also KJ34). A model that tested replication reproduced it: the damaged replica counted as
ready when another voter was removed, and the cluster then stayed down.

**Cause.** A start verified only 256 MiB of tables, and no body in a compacted log segment.

**Fix.** It verifies every table and every body, in parallel.

**Rejected.** Verifying in the background, and refusing removals meanwhile, keeps a start short but lets a damaged replica vote.

**Tests.** `TestDamagedBodyInACompactedSegmentIsFoundAtTheStart`. The original case covers tables beyond 256 MiB.

**Cost.** A start reads the whole state.
