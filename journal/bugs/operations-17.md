# A failed `init` could not be repeated

A model that tested the operator's tools found it.

- **Cause:** It wrote its files in place.
- **Fix:** `Edit` stages all files, and the same command completes an interrupted commit.
- **Test:** `TestFailedEditChangesNoFile`.
- **Cost and limits:** `draft`, `apply` and `audit` refuse an incomplete change.
