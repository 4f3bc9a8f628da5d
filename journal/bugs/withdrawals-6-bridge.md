# withdrawals-6: a damaged record ended a bridge at every start

**Found by** a model that checked recorded histories. A truncated manifest kept a bridge down until its directory was emptied.

**Cause.** The bridge had no repair, because an empty record would forget a halt, a denial, other payers and unlisted releases.

**Fix.** `watermark.json` now has the first three, and the count of the last. The bridge renames the damaged database, starts an empty one
with those values, and halts if the arbiter has fewer items than the watermark. It deletes nothing. It refuses if the watermark is
missing or counts unlisted releases, because the damaged files are then the only copy.

**Tests.** `TestDamagedRecordIsArchivedAndItsRestrictionsRemain` and `TestDamagedRecordWithUnreplicatedReleasesIsNotReplaced`.

**Cost and limits.** Damage that is found while the bridge runs costs one restart. Every root is held again. The third release wrote no
watermark, so its record must have been opened once before the damage.

**Remains.** Without the watermark, the files of a bridge that had halted or had unlisted releases look like those of any other. Replacing the
record could then pay a withdrawal twice, so the bridge exits, and `TestDamagedRecordWithoutAWatermarkIsReplaced` is expected to fail.
