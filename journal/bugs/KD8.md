# An uncommitted log tail resolved a claim that the majority opposed

A model that read the documents listed it, and a model that tested the restore reproduced it. The journal listed it too,
as KJ28. A cut-off leader appended the end of a wrong claim's window while the majority acknowledged the rival. A
restore from its directory had the wrong claim resolved.

**Cause.** The restore replayed the whole log, whose last second may be uncommitted.

**Fix.** It keeps that second's accepted submissions, but a window's end in it resolves a claim only if a record, L1 or
the replica's `confirmed-root.json` has the root, or if a logged release or bond withdrawal depends on it. Otherwise the
claim gets a new window, and the report says so. Replaying without advancing time was rejected: an idle cluster's last
entry is its last resolution, and a withdrawal after it would fail and shift every later sequence.

**Test.** `TestUncommittedEntryResolvesOnlyAConfirmedRoot`.

**Cost.** A committed resolution without such evidence takes one more window.
