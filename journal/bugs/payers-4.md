# A restore from a payer's record lost a denial

A model that tested the payers found it. After `bridge deny --all` and a restore from a JSON record with every
documented list, a withdrawal was released.

**Cause.** The manual did not list the bridge state, and a record without it counted as a bridge's.

**Fix.** Such a record no longer counts, so releases pause. `bridge deny` also saves the denial in
`operator-record.json`, the report shows the denied epoch, and the manual lists `bridge`.

**Test.** `TestRecordWithoutReleasesOrBridgeStateCountsForNoBridge` and `TestRestoreKeepsWhatTheOperatorHasRecorded`.

**Cost.** Payers must keep one more field.
