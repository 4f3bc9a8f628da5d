# A vault restore silently ended a denial

A model that tested the runbooks found it. After `bridge deny` and the printed restore from an earlier backup, `l1
unpause` succeeded.

**Cause.** Without a bridge's record, the denial existed only in the replicas' state.

**Fix.** `bridge deny` saves it in `operator-record.json`, which the restore merges. A guardian without that directory
gets a warning to have a backup taken. The report shows the denied epoch, and says what to repeat. I did not copy the
portal's pause into the state: a monitor also pauses during an outage, and the printed steps would then need a guardian.

**Test.** `TestRestoreKeepsWhatTheOperatorHasRecorded`.

**Cost.** A denial from another machine that no backup or record has is still lost.
