# A lost non-voting replica blocked the replacement of its host under rule version 2

**Found.** A model that tested the fix of KD43 found it.

**Symptom.** `apply FILE` removed the lost voter, and then waited for its whole timeout without submitting the action.

**Cause.** The rule version waits for every member, and only lost voters were removed before the action.

**Fix.** `apply` also removes each retired member that has no vote.

**Test.** `TestLostNonVoterDoesNotBlockItsHostsReplacementUnderRuleVersion2`.

**Cost and limits.** None. [Two lost voters](two-lost-voters.md) needed another fix.
