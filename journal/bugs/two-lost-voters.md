# The printed commands could not replace two lost voters of five

**Found by** a model that read the fix of [KD43](KD43.md).

**Symptom.** Under rule version 2, `apply` for the first host waited until its timeout. After `init --replace-host` for the second too,
`draft --deployment` was refused, as it is under any rule version. No key of either host was revoked.

**Cause.** The version waits for both lost voters, so one action must remove both. But `draft` refuses every path that does: two of the
three remaining hosts control the set in between, and a faulty replica can report the signers of an earlier time to obtain that set.

**Fix.** `draft --deployment` takes the remaining signers from the operator, as `--signers`, and its refusal prints that flag. They must be a
majority of the deployment's signers. The action then has the sets of the two actions that could be drafted by hand. Under version 2, `draft`
also refuses an action that would leave another outdated voter, and names it.

**Rejected.** Choosing that path without the operator would let one replica's report lower the number of hosts that control L1.

**Test.** `TestTwoLostVotersOfFiveAreReplacedUnderRuleVersion2`.

**Cost.** The other voters must be upgraded before the draft, not only before `apply`.
