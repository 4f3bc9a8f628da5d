# KD73: under rule version 1, a bridge missed a changed old payout

**Found by** a model that read the history of the tests. It was confirmed in a unit test only.

**Cause.** That version has no hash chain, and the bridge compared only the last item.

**Fix.** Without a chain it compares the whole list at its start and once a minute.

**Test.** `TestChangedOldPayoutIsDetectedUnderVersion1`.

**Cost.** Those reads, until the rule version rises.
