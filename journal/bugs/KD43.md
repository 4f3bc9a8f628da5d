# A voter that was lost under rule version 2 could not be replaced

**Found.** It was a documented limit, and a model that tested restores and upgrades reproduced it: the version stayed 2,
and the draft that replaces the voter was refused.

**Cause.** The governors' approval of signers can enter the log only from version 3, and the version rises only once
every member supports it.

**Fix.** Under version 2, `apply` sends the signed action with the request for the removal. Each voter replays it after
its own governance history before it signs the smaller set. The version then rises as always, and `apply` submits the
action. `draft` accepts an action that removes such a voter.

**Test.** `TestVoterThatIsLostUnderRuleVersion2CanBeRemoved` covers the voters' side, also with a forged approval. It fails
if the voters ignore the approval. The original case fails before the fix, and passes with `apply` in
place of `governance submit`.

**Cost.** One optional field in the admin API. No rule changes.

**Attempts and limits.** The first version let `member remove` raise the version without the unreachable voter. That
weakened the promise `rule_version`, so it was dropped. [Two lost voters](two-lost-voters.md) needed another fix.
