# An empty or a custodian's record counted as a bridge's

A model that tested the runbooks found it. A bridge that had paid a withdrawal restarted with an empty directory. With
that directory as its record, the restore did not pause, and the other bridge paid again.

**Cause.** The restore compared only the numbers of records and bridges.

**Fix.** A record counts only if it has a list of releases and a bridge state, and if its bridge has caught up with that
list once.

**Test.** `TestRecordWithoutReleasesOrBridgeStateCountsForNoBridge`.

**Cost.** A payer's JSON record needs `releases` and `bridge` to avoid the pause. An old copy of a complete record still
counts.
Its files equal those of a bridge that stopped at that time, so no check can tell them apart. Comparing it with the source would
miss every copy that is newer than the backup. Pausing after every restore would leave the operator with the same question.
