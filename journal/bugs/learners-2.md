# A learner with a slow rollup node was never promoted

A model that tested the fix of [signers-2](signers-2.md) found it. With one voter down and 0.6 s for each request to the
learner's rollup node, `apply` timed out. The third release promoted that learner.

**Cause.** That fix has a learner read its rollup node before it signs, but the leader waited only 1 s, and discarded later answers.

**Fix.** The leader waits 5 s.

**Test.** `TestLearnerWithASlowRollupNodeIsPromoted`.

**Cost and limits.** A refused promotion is retried about every 5 s. A learner whose signature is needed still waits while its
rollup node takes over 2.5 s for each request.
