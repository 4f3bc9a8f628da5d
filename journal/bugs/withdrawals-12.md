# A promotion preferred a backup to executed blocks

A model that tested withdrawals found it. Two nodes started from backups, and the third had every block but no log. `promote
--accept-data-loss` continued from a backup.

**Cause.** A seed without a log has no chain hash, and ranked below every seed with one.

**Fix.** The promotion prefers a seed without a log if it has more committed blocks.

**Test.** `TestPromotionPrefersExecutedBlocksWithoutALogToOlderBackups`.

**Alternatives.** Ranking by blocks alone was dropped, because a node that once ran alone would replace the group's chain.

**Cost and limits.** None.
