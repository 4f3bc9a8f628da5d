# A damaged record could lose a denial unnoticed

A model that tested the restore's fixes listed it as a lead. It was confirmed in a unit test only.

**Cause.** The watermark had no bridge state, so a record that had lost only a last pause or denial passed its check.

**Fix.** It holds the bridge version and the denied epoch. The version falls only when the record's own does.
`successor_epoch` and `paidOnL1` are no input of a restore, so they stay out.

**Test.** `TestRecordThatHasLostAPauseOrADenialIsRefused`.

**Cost.** Two optional fields in `watermark.json`.
