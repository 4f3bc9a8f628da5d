# successors-3: one bridge's `paidOnL1` ended `claim --wait`

**Found by** a model that tested successor deployments. One bridge had a `portal` key by mistake, and the other was silent for 4 s. Every waiting
claim ended with `paid_on_l1`.

**Cause.** The fix of [status-portal](agents-3.md) considered only the bridges that had answered, and made one such poll final.

**Fix.** The wait ends only if every bridge answers with `paidOnL1`. Otherwise such a bridge ranks last and gets no claim, and the state is `outage`
while no other answers.

**Test.** `TestOneBridgeThatLeavesAWithdrawalToAPortalEndsNoWait`.

**Cost.** With an outdated `network.toml` and a dead bridge, the command prints its advice and waits until its timeout.
