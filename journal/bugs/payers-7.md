# A sealer counted the finalized head of another chain's node

A model that tested the payers found it.

- **Symptom:** With one such node and one that lagged, five epochs were sealed that only one correct node of three had
  finalized.
- **Cause:** The finalized head and the anchor had separate majorities.
- **Fix:** `ListFinalizedSeals` checks the anchor of each node that reports a new epoch, so one majority must satisfy
  both. The first attempt stopped sealing beside a stalled node, which
  `TestOpStackSettlesWhileOneNodeIsKilledWipedOrForked` showed: that node skipped the check, always answered first, and
  completed a majority for "no new epoch". Such an answer now casts no vote.
- **Test:** `TestNodeOfAnotherChainCompletesNoMajorityForASeal` and `TestNodeWithoutANewEpochDelaysNoSeal`.
- **Cost and limits:** A round without a new epoch reads each node's status twice.
