# payouts-apply: a lagging L1 node kept a stolen voter in the cluster

**Found by** a model that tested payouts. After `init --replace-host --compromised`, `apply` submitted the action and then failed with
"the L1 node lags". The stolen host's replica remained a voter.

**Cause.** `Apply` runs its member changes and its payments independently, but the command located the contracts before both. A node
that was down had always stopped it there. The fix of [integrators-1](integrators-1.md) added a node that lags.

**Fix.** The half that pays locates the contracts. If that fails, `apply` reports it at once, changes the members, revokes the
certificates, and then exits with the error. Accepting the lagging node again would have left a node that is down or hangs in the way.

**Test.** `TestApplyRemovesAStolenVoterWhileTheL1NodeLags`.

**Limits.** The stolen monitor can pause the portal, and the new signer is not pinned, until `apply` runs again with a current node.
