# A revocation silently cancelled the pending change

A model that tested the operator's tools found it.

- **Symptom:** A replaced governor kept its role. After a host replacement, no sequencer was ever appointed.
- **Cause:** A change lists every parameter, so it names almost any key that is revoked. `draft --revoke` ignored
  pending changes, and `draft --deployment` dropped their `without_vanguards`.
- **Fix:** Both predict the final parameters, and repeat the pending settings in the action's change. The draft prints
  them, and the file carries the warnings for the offline governors. `--revoke-only` drops a malicious change.
- **Test:** `TestRevocationRepeatsThePendingChangeThatItCancels`, `TestPendingChangeNeverBlocksARevocation`.
- **Second fix:** The change was still dropped under rule version 2, which has no combined action, and if the revocation left
  no sequencer, custodian or executor, which a change must name. The rules can't change, because voters replay all history
  under the latest ones. `draft` now writes the change as the next action in the first case, and fills a vacant role with an
  address that has no key in the second. The tools read that address as a vacancy.
  `TestRevocationWithoutASuccessorKeepsAPendingChange` fails without this.
- **Rejected:** One file with several actions would make an earlier release's `sign` refuse the urgent revocation. Taking the
  settings from the history at the next `draft` would renew a malicious change that `--revoke-only` has dropped.
- **Cost:** The settings wait for a new notice period. Under rule version 2 the governors sign two files.
- **Still open:** A revocation of the treasury without a successor drops the change, and the draft lists what is lost. No change
  can name the revoked address, and one without a key would burn the forfeits, so only the governors can choose.
  `TestRevocationOfTheTreasuryKeepsAPendingChange` is the expected failure.
