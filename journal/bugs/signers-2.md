# signers-2: a promotion counted the signature of a stopped voter

**Found by** a model that tested the fix of [cluster-2](cluster-2.md).

**Symptom.** One of three voters had stopped since the last root, and a fourth voter's rollup node was unreachable. `apply`
promoted it and exited 0, and no further root got the three signatures that it needed.

**Cause.** `CheckSigningMajority` used the cache of signatures, which still had the stopped voter's. And the learner
signed the last root, which it had adopted from a certificate without its rollup node.

**Fix.** It collects into an empty cache, so each voter must sign at that time. That alone, which the report suggested, left the
case failing. So a learner also compares a root with its rollup node before it signs on request.

**Tests.** `TestCachedSignatureOfAStoppedVoterPromotesNoLearner` and `TestLearnerWithoutAWorkingRollupNodeSignsNoAdoptedRoot`,
in `internal/node/replica`.

**Cost.** One request to each voter for each promotion.
