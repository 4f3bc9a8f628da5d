# A restore repeated a freeze that had ended

A model that tested the restore found it. With a current record, the first epoch after a restore took a whole notice
period.

**Cause.** The replay advanced arbiter time only to the revocation, and no record showed a later time.

**Fix.** A bridge records the end of each freeze that it sees, and the restore advances to it if it is the replayed
freeze's end. Without such a record the report names the freeze and the flag `--applied N`, which ends it. Recording the
latest arbiter time was rejected: after two restores, a stale record could have ended the notice period of a newer
change.

My first version relied on the bridge alone, and the case still failed: it stopped the bridge just after the first later
root, which a stream delivers before the next poll. A recorded root after the epoch at which the source or
`operator-record.json` saw the freeze now ends it too.

**Test.** `TestRecordedRootShowsThatAFreezeHasEnded`,
`TestRestoreRepeatsAFreezeOnlyIfItMayNotHaveEnded` and `TestRecordIdentifiesItsBridgeAndTheEndOfAFreeze`.

**Cost.** One optional field in the bridge's header. A deployment without a bridge needs the flag.
