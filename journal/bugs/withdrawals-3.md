# A successor anchored at block 0 paid again

A model that tested withdrawals found it. Its list was open at once, so it refused the import and paid a withdrawal again.

**Cause.** The state machine takes anchor block 0 for a new chain.

**Fix.** `init` bootstraps an anchored deployment with a stored, closed list. No rule changes.

**Test.** `TestUncertifiedFirstRootIsDeniedAndTheSuccessorWaitsForItsImport`.

**Cost and limits.** None. A deployment that an earlier release anchored at block 0 stays open, and needs `governance draft
--spent`.
