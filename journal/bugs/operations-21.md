# A pending change removed an appointed key

A model that tested the operator's tools found it.

- **Symptom:** An executor that a revocation had appointed lost its role for good.
- **Cause:** A pending change that names no revoked key survives, and replaces all parameters.
- **Fix:** As in [operations-2](operations-2.md), the action gets a change with both.
- **Test:** `TestAppointedKeyOutlastsAPendingChange`.
- **Second fix:** The key still had no role between the two changes. An action can't both cancel and revoke, so `draft` writes
  the cancellation of the earlier change as the next action. `TestAppointedKeyHasItsRoleWithoutInterruption` fails without it.
- **Cost:** The governors sign one more file, and the earlier change's settings wait for the revocation's notice period.
- **Still open:** Cancelling a change also withdraws its action's approval of signers, which would stop a voter's replacement.
  Such a change stays, and so does the gap, in which nothing resolves. `TestAppointedKeyHasItsRoleAfterAChangeThatApprovesSigners`
  is the expected failure.
