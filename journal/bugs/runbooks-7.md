# A repeated deposit made every later restore refuse a record

A model that tested the runbooks found it. The custodian reported a lost deposit again, and the bridge that had it
returned and was ready. A restore from a fresh backup then reported a conflict at that deposit.

**Cause.** The bridge kept the deposit's first sequence, which its hash chain omits and the restore compared.

**Fix.** Records are compared without sequences, and the source's sequence counts for each deposit and payout that it
has.

**Test.** `TestRestoreAcceptsARecordWithTheSequenceOfALostDeposit`.

**Cost.** None. A source from before the repeated deposit needed [a second fix](records-6.md).
