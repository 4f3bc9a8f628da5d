# A bridge and a portal both paid

A model that tested the connectors found it. A deployment with a custodian and a portal paid 3 ETH from each.

**Cause.** The bridge tested only for a vault.

**Fix.** A bridge stores that it pays no withdrawal once it has the key `portal`, or most replicas report a portal. That
covers claims and listed releases. `l1 deploy` refuses while a bridge of `network.toml` runs and would pay.

**Test.** `TestBridgePaysNothingOnceMostReplicasReportAPortal`, `TestBridgeNeverPaysAListedReleaseOfAnotherPayer` and
`TestPortalIsRefusedWhileABridgeWouldPay`.

**Alternatives.** The key alone would have left existing deployments unsafe until an operator acts.

**Cost and limits.** One request a second to each replica. The portal is not in the replicated state, so a bridge without
the key pays until most replicas have answered.
