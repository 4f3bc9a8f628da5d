# A restore's report omitted a pause that had no note

**Found.** A model that tested the fix of [fences-1](fences-1.md) found it. After `bridge pause` without `--note`, the restore's
report showed no earlier pause, so the runbook ended it.

**Cause.** `PauseForRestore` dropped an earlier note that was a substring of its own, as an empty one always is.

**Fix.** It drops only a note that it has already quoted, and names a pause without a note as such.

**Test.** `TestRestoreReportsThePauseThatItReplaces`.

**Cost.** None.
