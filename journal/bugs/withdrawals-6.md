# A damaged table ended a rollup node at every start

A model that tested withdrawals found it. One flipped bit in `chain` caused 14 exits in 30 s.

**Cause.** Without a listener for corruption, Pebble ends the process before the repair runs.

**Fix.** The store reports corruption, and the member moves it aside. Still open: a damaged `arbiter.json`, and a bridge's
damaged record. Replacing that record automatically would forget a halt, and releases that only it has.

**Test.** `TestMemberRepairsDamagedTablesRepeatedly`.

**Cost and limits.** Damage that is found while the node serves costs one restart.

**A bridge without its record and its watermark** still exits. Those two are the only evidence of a halt, and of releases that the arbiter has
lost, so an automatic replacement could pay twice. A halted start was considered: it needs the operator just as well, and `resume` would
accept the empty record at once. `TestDamagedRecordWithoutAWatermarkIsReplaced` is expected to fail.
