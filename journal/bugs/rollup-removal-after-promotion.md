# A removal after a promotion without some members stopped the rollup

**Found by** a model that tested changes of the rollup's members. Two of three members ran `rollup promote --accept-data-loss`,
and `rollup member remove` then removed one of the two. It succeeded, and the chain stopped, also after the third had returned.

**Cause.** A member that misses a promotion awaits its vote in the new log. The check of a removal required a ready majority of
the voters, while the log serves only with a majority of all members. The returning member leaves its old log only for one that serves.

**Fix.** A removal must leave ready voters that are a majority of all remaining members. The rule for leaving a log stays,
because it keeps two new logs from both getting a majority.

**Test.** `TestRemovalAfterAPromotionWithoutSomeMembersKeepsAReadyMajorityOfAll`.

**Cost.** The removal is refused, as in any other outage, until the absent member returns or is removed, or another member is added.
