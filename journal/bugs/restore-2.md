# A restore overlooked a bridge, and a withdrawal was released twice

A model that tested the restore found it. bridge-2 was appointed while bridge-1 was down, paid a withdrawal and was
lost. After a restore with bridge-1's record, releases were not paused, and bridge-1 paid that withdrawal again.

**Cause.** The bridges were counted before the files were added, and only in applied changes. Records were counted by
the spelling of their paths.

**Fix.** The restore requires a record for every bridge key in the source, in any pending or later change, and in
`deployment.json`. A record now names its bridge's key, so two copies of one count once. Paths are compared as files.

**Test.** `TestRestorePausesUnlessEachBridgeHasItsOwnRecord`, `TestTwoPathsOfOneRecordCountOnce` and
`TestRecordIdentifiesItsBridgeAndTheEndOfAFreeze`.

**Cost.** A rotated or not yet appointed bridge key also pauses releases, until a guardian resumes them. For records of
earlier releases, which name no key, see [record-without-signer.md](record-without-signer.md).
