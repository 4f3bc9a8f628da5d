# A stolen agent's former key stayed a vanguard

A model that tested the operator's tools found it.

- **Cause:** A new keystore overwrote the manifest's address.
- **Fix:** The manifest keeps `formerSigners`, which the draft revokes.
- **Test:** `TestDraftRevokesTheFormerKeyOfAStolenAgent`.
- **Cost and limits:** A genesis key that an earlier release has already dropped from the manifest still counts as an
  outsider.
