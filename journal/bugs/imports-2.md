# imports-2: a restore applied a follow-up file that `submit` refuses

A model that tested the fix of [governors-2](governors-2.md) found it.

- **Symptom:** Another action had taken a revocation's number. `restore --governance` still applied the signed follow-up,
  which cancelled a pending change that nothing repeated, so a replaced governor kept its role.
- **Cause:** Only `submit` and `apply` read `previous_action`.
- **Fix:** Before it writes anything, the restore runs the same check on each file against the restored history. That
  includes the actions of the source, the records and the other files.
- **Test:** `TestRestoreRefusesAFollowUpWithoutItsPreviousAction`.
- **Cost:** If the API did accept such a follow-up and no record has it, the operator must delete that key from its file.
