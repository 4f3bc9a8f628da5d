# A sealer sealed epochs from a pruned node of another chain

A model that reviewed the code found it, and one that tested the connectors reproduced it.

- **Symptom:** 90 epochs that did not exist were sealed.
- **Cause:** `CheckAnchor` counted every node that had pruned the anchor block as correct.
- **Fix:** Such a node is asked for `optimism_rollupConfig`, and casts no vote if that has another chain ID. Attesting
  executors use the same check.
- **Test:** `TestNodeThatHasPrunedTheAnchorMustNotFollowAnotherChain`.
- **Cost and limits:** One more request to a pruned node. A pruned node still passes if it refuses the method, names its
  chain instead of numbering it, or follows a fork with the same ID: refusing the first two would stop sealing on
  correct nodes.
