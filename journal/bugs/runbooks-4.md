# A restore dropped the releases of a bridge that had seen a rollback

A model that tested the runbooks found it. `restore --bridge` restored 0 releases, and a paid withdrawal was released again.

**Cause.** The bridge had marked them as unreplicated, and its record omitted those.

**Fix.** The record has `unlistedReleases`, and a restore appends each one that the state lacks.

**Test.** `TestRecordKeepsTheReleasesThatARolledBackArbiterLacks` and `TestRestoreAppendsEachUnlistedReleaseOnce`.

**Cost and limits.** One more field in the record.
