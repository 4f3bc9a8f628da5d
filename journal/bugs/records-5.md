# The advised second restore failed from a current source

A model that tested the restore's fixes found it. The import reported a missing payout. A restore with that record and
a new backup failed with "does not follow from the state".

**Cause.** The replay skipped a payout whose sequence, from the lost history, was below the source's last one.

**Fix.** Items that the source lacks are raised above its last sequence, in their order. Consistent sequences stay.

**Test.** `TestRestoreReplaysItemsWhoseSequencesPrecedeTheSource`.

**Cost.** Such an item gets another sequence, which no hash chain covers. If the restored cluster has already used the
payout's number, the histories conflict, and the restore still refuses.
