# A restored denial made the import fail without advice

A model that tested the restore's fixes found it. The restore took a denial from the operator's record. The import of
the returning bridge then failed with `root_denied`, and its paid withdrawal stayed unlisted.

**Cause.** The import submits releases with proofs, and assumed that the denial follows them.

**Fix.** The rules allow no release against a denied root, but a restore can list one. The error and the manual now say
not to resume, and to restore again with that record. Until then the restore's pause blocks a successor's import.

**Test.** `TestImportOfADeniedReleaseAdvisesASecondRestore`.

**Cost.** A second restore.
