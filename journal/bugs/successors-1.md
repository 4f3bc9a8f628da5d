# successors-1: an import took another bridge's record for that of a silent one

**Found by** a model that tested successor deployments. After a restore without bridge-2's record, bridge-2 was down, and the operator passed a
copy of the running bridge-1 as `--from-bridge`. The import succeeded, and the successor paid bridge-2's release again.

**Cause.** The fix of [imports-1](imports-1.md) added the counts of answers and records, so bridge-1 counted twice.

**Fix.** A bridge's status has the `address` of its key, and the import counts distinct keys. A record counts only if the arbiter lists its key.
A record of an earlier release has no key, so it counts only together with other records, and never beside an answer.

**Test.** `TestImportTakesNoOtherRecordForThatOfASilentBridge`. The original case is refused. Continued with the error's advice, it paid once,
also with an old deployment of release 3.

**Cost and limits.** If a restored deployment has a silent bridge and one of an earlier release, the import needs every bridge's record. It still
takes an outdated copy of the right record as current, and two copies of one record of an earlier release for two bridges.
`TestTwoCopiesOfARecordOfAnEarlierReleaseCountOnce` is expected to fail: two such bridges can have equal records.
