# imports-1: an import omitted a halted bridge's paid release

**Found by** a model that tested imports. A cluster was restored without bridge-2's record and resumed, and bridge-1 paid another withdrawal.
bridge-2 halted at its return. The successor's `bridge import --from-network` succeeded, and the successor paid bridge-2's release again.

**Cause.** The fix of [holds-1](holds-1.md) compared counts. Only a bridge that follows the arbiter marks a release as unreplicated, so a
halted or disconnected one passed once the list was as long as its record. A stopped one was not checked at all.

**Fix.** The import asks every running bridge for the listed hashes with `bridge_getRelease`, which all earlier releases have, and requires
that they account for all its spent releases. After a restore it also requires an answer or a record of every bridge. `--from-bridge` can
accompany `--from-network`, and adds the releases that a stopped bridge has credited. No method lists a bridge's releases, so an operator
could not have followed the earlier advice, `--from-file`.

**Rejected.** A hash of the record in the status would not cover bridges of earlier releases, and would refuse a record whose releases are all
listed in another order. Requiring every bridge's answer without a restore would let one dead host block the recovery from a wrong root.

**Tests.** `TestImportComparesTheReleasesOfAHaltedBridgeWithTheList`, `TestImportRefusesAnUnlistedReleaseOfADisconnectedBridge` and
`TestImportFromARestoredDeploymentAddsTheRecordsOfItsStoppedBridges`. The original case, continued with the error's advice, paid once,
also with an old deployment that ran release 3. Releases 1 and 2 were checked only by reading.

**Cost.** One batch request per 100 releases and bridge. After a restore, the operator must remove the URL of a bridge whose record is lost.
A record does not name its URL, so the import only counts the records against the bridges that do not answer.
