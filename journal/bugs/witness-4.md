# A node that caught up pruned the epoch of a wrong root

A model that tested the fixes to rollup nodes found it. It could not start under the successor deployment.

**Cause.** The fix of withdrawals-13 let a node prune before it had executed the resolved block.

**Fix.** A node prunes only up to the last resolved root that it has found equal to its own.

**Test.** `TestNodeThatCatchesUpPrunesNoEpochOfAWrongRoot`.

**Cost and limits.** A node that catches up prunes slightly later.
