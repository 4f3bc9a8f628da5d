# `l1 pause` and `l1 claim --wait` waited without naming the cause

**Found by** a model that read the L1 commands. Tests with real processes confirmed both.

**Cause.** Without `--genesis`, `l1 pause` asked a replica for the genesis, silently and for up to an hour, while the portal kept paying.
`l1 claim --wait` advised a relayer during a pause of the bridge, in which no voter signs payouts.

**Fix.** `l1 pause` takes the `genesis.toml` beside the network file if it has the pinned hash. Otherwise it names `--genesis` before it
asks a replica. `l1 claim --wait` names the pause.

**Tests.** `TestL1PauseNeedsNoReplicaInADeploymentDirectory` and `TestL1ClaimNamesThePauseThatDelaysAPayout`.
