# A vault restore dropped recorded deposits

A model that tested the restore found it. A deposit after the last payout was in the bridge's record but not in the
restored state. The bridge halted, and the next restore refused its record.

**Cause.** The restore deleted those deposits, because a lost payout can precede them, and took back from L1 only the
ones that funded a payout.

**Fix.** A recorded deposit keeps its sequence, and each lost payout gets the lowest sequence that it can have had.
Where the source has an item too, the source's sequence counts. A lost forfeit follows the change that appointed its
treasury. The printed steps now empty a bridge whose record was not passed. Appending the deposits with new sequences
was rejected: the bridge keeps the old ones, which a second restore from the same backup would mix with the new.

**Test.** `TestRestoredLedgerHasEveryPayoutOfTheVault`, with two new assertions, and
`TestLostForfeitFollowsTheChangeThatAppointedItsTreasury`.

**Cost.** None.
