# Nodes pruned the epoch of a wrong root

A model that tested withdrawals found it. The new deployment's nodes refused to start, because the epoch after the anchor
was pruned.

**Cause.** Pruning followed the resolved epoch, whatever its root.

**Fix.** Nothing is pruned while the last resolved root differs from the node's own.

**Test.** `TestEpochOfAWrongRootIsNotPruned`.

**Cost and limits.** Disk use exceeds `retained_epochs` while wrong roots keep resolving. Pruning resumes if a later
resolved root is correct again.
