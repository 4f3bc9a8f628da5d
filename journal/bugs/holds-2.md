# holds-2: one frozen rollup node blocked the claim of a pruned epoch

**Found by** a model that tested holds. Two nodes had pruned the epoch and the third was frozen, so `withdrawal claim --wait` hung. The
fix for [outsiders-1](outsiders-1.md) had also added up to a minute to a claim that already had its proof.

**Cause.** After a majority had reported the block as pruned, the client waited for the remaining node without a limit.

**Fix.** That wait takes at most 5 s, or a third of the remaining time. The retry of the withdrawal's own epoch takes at most 5 s.

**Test.** `TestSilentRollupNodeDoesNotHideThatAMajorityHasPrunedAnEpoch`.
