# A restore refused the action of new governors

A model that tested the restore found it. Action 1 replaced a governor, and the new one signed a revocation. The restore
refused that file as unauthorized.

**Cause.** Action 1 was pending again when action 2 was checked.

**Fix.** If an action is valid only under other governors, the pending changes take effect one at a time until it is.
Changes from files get distinct times, so a later one stays pending. My first version asked for `--applied` before it
looked at the signatures, which already answer that question.

**Test.** `TestRestoreActivatesOnlyTheChangeThatAppointedASigningGovernor`.

**Cost.** None.
