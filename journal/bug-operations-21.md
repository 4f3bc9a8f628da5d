# A pending change removed an appointed key

A model that tested the operator's tools found it.

- **Symptom:** An executor that a revocation had appointed lost its role for good.
- **Cause:** A pending change that names no revoked key survives, and replaces all parameters.
- **Fix:** As in [operations-2](bug-operations-2.md), the action gets a change with both.
- **Test:** `TestAppointedKeyOutlastsAPendingChange`.
- **Cost and limits:** The key has no role between the two changes, and the draft says so. Nothing resolves in that
  time. An action can't both cancel and revoke.
