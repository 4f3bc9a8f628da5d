# A successor imported from an incomplete restore

A model that tested the runbooks found it. It imported 0 releases from a cluster that was restored without its bridge, and
paid a withdrawal again.

**Cause.** The import ignored the restore's pause.

**Fix.** It refuses a source that a restore has paused, and prints the note.

**Test.** `TestImportRefusesADeploymentThatItsRestoreHasPaused`.

**Cost and limits.** It recognizes that pause by its missing sender, so it depends on the restore's pause replacing an
earlier one.
