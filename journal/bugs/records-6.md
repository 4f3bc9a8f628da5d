# A deposit repeated after the backup blocked a restore

A model that tested the restore's fixes found it. The restore refused a ready bridge's record with "deposit 4 of the
bridge record does not follow from the state".

**Cause.** The bridge kept the deposit's first sequence, which was below the source's last one, so the replay skipped it.

**Fix, test and cost.** Those of [the same mistake with a payout](records-5.md).
