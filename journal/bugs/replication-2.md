# A restart forgot a disputed state hash

**Found.** A model that tested replication found it. The corrupt replica served a wrong ledger after each restart, and a
wiped replica took its snapshot.

**Cause.** Comparisons were kept in memory, and serving required only that none had failed yet. A match during the
replay, at an index before the mismatch, also cleared the dispute on the other side.

**Fix.** The manifest stores a dispute as `hashMismatches`. Only a match at or after its index ends it. Serving, backups
and recoveries need a confirmed hash after each start.

**Test.** `TestDisputedStateIsNeitherServedNorExportedAfterARestart` and `TestMatchAtAnEarlierIndexDecidesNothing` fail
without the fix. The original case gave no wrong answer in 30 restarts, and its control none.

**Cost.** One manifest field, which earlier releases ignore.

**Attempts and limits.** The snapshot for a lagging follower needs no confirmation, only the absence of a dispute. That
follower can be the only voter that could confirm it.
