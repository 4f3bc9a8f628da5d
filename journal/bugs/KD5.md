# A restore made a revoked certificate valid again

A model that read the documents listed it, and a model that tested the restore reproduced it. A revoked operator
certificate worked after a restore from an earlier backup, and the audit passed.

**Cause.** A certificate revocation has no signed file, and only a bridge recorded it. By reading, a denial or a pause
while the bridges were down was lost in the same way.

**Fix.** `certificate revoke`, `member remove`, `apply`, and `bridge pause`, `resume` and `deny` add their result to
`operator-record.json` under a lock.

**Test.** `TestRestoreKeepsWhatTheOperatorHasRecorded` and `TestDrillRestoreFromBeforeARevocation`.

**Cost.** Those commands fail after their change if they can't write the file, and `member remove` also reads the public
API. A revocation from an earlier release or another machine needs a new backup.
