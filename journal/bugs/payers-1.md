# `l1 unpause` accepted a wrong root that the rollup nodes had pruned

A model that tested the payers found it.

- **Symptom:** After a defect that all nodes shared, and their repair from a snapshot, it unpaused the portal over the
  wrong root without a warning.
- **Cause:** A pruned root counted as correct if the arbiter had resolved it too, which a wrong resolved root always is.
- **Fix:** The command refuses, and names the pruned epochs. An archive node as `--rollup-url` verifies them, or
  `--verified-epoch` vouches for them up to an epoch. A correct later root is no evidence, because repaired nodes
  propose correct roots on the wrong parent.
- **Test:** `TestL1UnpauseAcceptsPrunedRootsOnlyUpToTheVerifiedEpoch`.
- **Cost and limits:** A deployment whose nodes have pruned old epochs needs one of the two flags at each unpause.
