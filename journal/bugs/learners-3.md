# learners-3: a promotion counted a voter without a rollup node

**Found by** a model that tested the fix of [signers-2](signers-2.md). A fourth voter was promoted although it and another had no
working rollup node, and no later root got three signatures.

**Cause.** Only the learner read its rollup node for the leader's check. The voter signed a root that it had adopted from a certificate.

**Fix.** The leader's request names only the epoch, which makes every member, the leader too, compare the root with its rollup node first.
A voter of the third release answers it without the comparison.

**Test.** `TestVoterWithoutAWorkingRollupNodePromotesNoLearner`.

**Cost.** One read of each rollup node for each attempt at a promotion.
