# A restore from before a growth to five voters left the old majority without a fence

**Found.** A model that tested migrations found it. Three voters grew to five, three hosts were lost, and the operator restored
the earlier backup with the old keys. When those hosts returned, they gave payout 1 another recipient and certified new roots.

**Cause.** The first start needs fences on a majority of the restored members. Two of three need not intersect three of five, and
the restore refused only voters that the deployment had retired.

**Fix.** A restore that relies on fences compares that majority with the most voters that the lost cluster may have had: those of
the source, of the deployment, or of a later approval. It also discounts members whose keys the last approval has retired. The
operator names all current voters, or replaces the signers. Requiring an intersection with every approved set was rejected,
because it would refuse the documented restore after a completed replacement.

**Test.** `TestRestoreKeepsKeysOnlyIfItFencesEveryOldMajority`. Its five refusals failed without the fix.

**Cost and limits.** A source from before a reduction from five voters to three now needs new signers, and so can a growth to five
that was planned but never applied. The check takes the last approved replacement to be complete, and can't see a change that none of
its inputs has.

**With an archive** the source shows which changes were applied, so the check also covers the source's own voters. It still covers the last
approved set, because the archive may have been behind. An unfinished replacement then needs new signers.
`TestRestoreFencesTheVotersBeforeAnUnappliedReplacement` is expected to fail for the other sources.
