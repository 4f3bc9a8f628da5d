# The audit failed after a vault restore across a treasury change

A model that tested the runbooks found it. A forfeit to the new treasury reached L1. After the printed restore, every
audit reported that correct payout.

**Cause.** L1 has no sequences, and the restore placed the payouts from L1 before the change.

**Fix.** A lost forfeit follows a recorded change to its treasury, and dates a change without a recorded effect. A
payout does not show the bond in force, so the audit accepts the lowest bond of any signed change for an elimination
that a restore inferred.

**Test.** `TestLostForfeitFollowsTheChangeThatAppointedItsTreasury`, `TestRestoreDatesAChangeByThePayoutsToItsTreasury`
and `TestRestoredEliminationMayPrecedeTheChangeThatLoweredItsBond`.

**Cost.** The audit's bond check is weaker for those eliminations, which it already reports as unverified.
