# A revocation silently cancelled the pending change

A model that tested the operator's tools found it.

- **Symptom:** A replaced governor kept its role. After a host replacement, no sequencer was ever appointed.
- **Cause:** A change lists every parameter, so it names almost any key that is revoked. `draft --revoke` ignored
  pending changes, and `draft --deployment` dropped their `without_vanguards`.
- **Fix:** Both predict the final parameters, and repeat the pending settings in the action's change. The draft prints
  them, and the file carries the warnings for the offline governors. `--revoke-only` drops a malicious change.
- **Test:** `TestRevocationRepeatsThePendingChangeThatItCancels`, `TestPendingChangeNeverBlocksARevocation`.
- **Cost and limits:** The settings wait for a new notice period. Under rule version 2, or if the result is no valid
  change, the urgent revocation goes alone and the draft lists what is lost. The rules can't change, because voters
  replay all history under the latest ones.
