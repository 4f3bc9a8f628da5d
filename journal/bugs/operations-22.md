# A change that reverted a pending one was shown as empty

A model that tested the operator's tools found it.

- **Symptom:** `draft` and `list` printed no row for a change that appointed an executor.
- **Cause:** They compared it with the parameters in force at its submission.
- **Fix:** They also compare it with the parameters that it replaces, and mark a row that only repeats a pending change.
- **Test:** `TestChangeIsComparedWithTheOneThatItReplaces`.
