# A repeated `propose` forfeited the balance

A model that tested the clients found it.

**Symptom.** After `outcome_unknown` and the epoch's resolution, the same command proposed the same file for the next epoch,
and the account was eliminated.

**Cause.** The default of `--parent` moves with each resolution, and nothing tied the file to an epoch.

**Fix.** Without `--parent`, a file that ends with any resolved root is refused. `propose`, `withdraw`, `deposit` and `bridge
resume` say how to repeat an unknown outcome, and `deposit` prints its ID before it sends. A mandatory `--parent` would have
broken the documented commands.

**Test.** `TestRepeatedProposeCommandDoesNotReuseItsFileForALaterEpoch`.

**Cost.** The check reads every resolved epoch. A `deposit` that is repeated without its ID is still a second deposit,
because nothing tells it from an intended one.
