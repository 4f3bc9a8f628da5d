# A restore counted the record of a bridge that was catching up

A model that tested the restore's fixes found it. A bridge had lost its disk and read one summary. The restore counted
its record and did not pause, so a paid withdrawal was released again.

**Cause.** A record without a signer counted as partial only with a configuration version, which is 0 until the first change.

**Fix.** The commit that saves a summary's bridge state also sets `requiresSigner`. Such a record counts only for the key
that it saves once it has every release, so that of a bridge without a key never counts.

**Test.** `TestRecordIsPartialFromItsFirstSummaryUntilItHasEveryRelease`.

**Cost.** One optional header field. A directory that only an earlier release has written still counts for any one key.
