# A voter that could not sign was promoted before the first root, or in a rollup outage

**Found by** a model that read the fix of [signers-2](signers-2.md). Tests with three replicas then showed both cases.

**Cause.** `CheckSigningMajority` skipped epoch 0, and allowed any promotion while the voters' rollup nodes gave no majority. The larger majority
could then stop the certificates.

**Fix.** Before the first root it compares the genesis root. After it, a learner that raises the majority must itself sign unless the others
suffice. A promotion that keeps the majority needs no check.

**Tests.** `TestPromotionBeforeTheFirstRootNeedsASigningMajority` and `TestRollupOutagePromotesNoLearnerThatCannotSign`.

**Cost and limits.** Growth to an even number of voters waits for the new voter's rollup node. No removal waits, except that of a sole voter.
Before the first root, a cluster whose rollup nodes have not started still promotes any learner, now after 6 s.
