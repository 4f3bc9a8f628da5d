# A bridge missed a changed deposit

A model that tested withdrawals found it. After a restore, equal deposits had other IDs. `resume --config` accepted that,
and the bridge never credited a bond.

**Cause.** The deposits' hash chain omits the IDs.

**Fix.** `resume --config` compares every deposit, and so does a running bridge when a payout waits for deposits.

**Test.** `TestBridgeHaltsIfOnlyTheIDOfARecordedDepositChanges`.

**Alternatives.** Comparing at every start failed the test that a restart reads only new items.

**Cost and limits.** Such a bridge halts, and must start empty.
