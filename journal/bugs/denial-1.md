# denial-1: a bridge kept one replica's false denial

**Found by** a model that read the bridge's code. One summary with `deniedEpoch` 1 stopped that bridge until its directory was emptied.

**Cause.** A bridge never forgot a denial, so that a rollback can't undo it, and a summary has no certificate. A summary with a lower
count or another last root halted the bridge in the same way.

**Fix.** Before a summary with a pause, a new denial or such a contradiction takes effect, the bridge asks every replica, and a majority
overrules it. Without a majority the summary applies, but a denial becomes permanent only once a majority has reported it.

A false page of deposits or payouts halted the bridge too. Confirming only the contradiction falls short, because the bridge has by then
recorded the false item, and the majority's list contradicts that. So it reads each page from all replicas, and records what a majority
lists. If the pages don't match the summary, it takes the counts from a replica of the majority.

**Tests.** `TestDenialIsPermanentOnlyOnceAMajorityHasReportedIt`, `TestSummaryOfOneFaultyReplicaDoesNotStopTheBridge`,
`TestListsOfOneFaultyReplicaNeitherStopTheBridgeNorAreRecorded` and `TestListsNeedAllAnswersToAgreeWithoutAMajority`.

**Cost and limits.** During a pause each poll reads every replica. A denial that an earlier release has recorded counts as confirmed.
Every replica serves each page. If most of `arbiter_urls` are down, a page takes 5 s, and needs the agreement of those that answer.
