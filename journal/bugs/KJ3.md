# One rollup node could invent a withdrawal

A model that reviewed the faulty-host promise found it. KJ38 and KD16 are the same defect.

- **Symptom:** `withdrawal status` showed, and `withdrawal start` accepted, a receipt that one of three nodes had.
- **Cause:** "Not found" cast no vote, and without a majority the client took the first answer.
- **Fix:** With three or more nodes, both commands use `ConfirmWithdrawal`, which needs a majority and has no fallback.
  `start` keeps polling while the majority lags. `withdrawal claim` and `l1 finalize` still accept one node, because the
  payer verifies the proof, so a lagging or dead majority blocks no claim.
- **Test:** `TestWithdrawalIsConfirmedOnlyByAMajority`. `TestFirstNodeWithAWrongStateBlocksNoWithdrawal` required that
  the last of three nodes alone confirms a new withdrawal, which is this bug. It now requires that this node finds and
  proves the withdrawal, and confirms none.
- **Cost and limits:** A user who reaches only a minority gets an error from `status`, and `outcome_unknown` from
  `start`. One or two configured nodes are trusted as before.
