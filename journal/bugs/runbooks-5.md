# An import after a restore ignored the bridge's denial

A model that tested the runbooks found it. After the import and the resume, another bridge paid against the denied root.

**Cause.** The import read only releases.

**Fix.** It repeats the record's denial.

**Test.** `TestImportAfterARestoreRepeatsADenialAndReportsALostPayout`.

**Cost and limits.** If the guardian skips the import, only that bridge keeps the denial.
