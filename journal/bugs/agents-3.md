# agents-3: a withdrawal was `claimable` at bridges that leave it to a portal

**Found by** a model that tested the users' commands. With a `network.toml` from before the operator added `portal`, `withdrawal status` showed
`claimable`, and `withdrawal claim --wait` repeated the refused claim until its timeout.

**Cause.** The commands learned of a portal only from the genesis and `network.toml`, and ignored the bridges' `paidOnL1`.

**Fix.** If every bridge that answers reports it, and none has the release, the state is `outage` with the advice to get the current
`network.toml`, and the claim fails at once with `paid_on_l1`.

**Test.** `TestWithdrawalIsNotClaimableAtBridgesThatLeaveItToAPortal`.
