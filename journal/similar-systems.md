# Failures of similar systems

Each row is a kind of failure that was reported for the named system. A test without a package is in `internal/tournament`, and
its name starts with `TestFailureCase`. The other names start with `Test`.

| system | failure | tests |
|---|---|---|
| Kailua | An identity's earlier wrong claim survives its elimination | `WrongClaimsInTwoEpochsForfeitOnce` |
| Kailua | A receipt beyond the last segment, for an empty one, or with truncated roots convicts a correct claim | `BoundaryReceiptsSpareCorrectClaim`, `EveryByteOfARootCounts`, `protocol.FailureCaseChangedOrOutOfRangeReceipt` |
| Kailua | A failure while a proof is in flight stops the prover | `e2e.ProofTakesEffectOnceWhenItsReplicaGoesSilentAndTheLeaderDies` |
| Kailua | A message is replayed from another deployment, or a reward is redirected | `protocol.FailureCaseMessageFromAnotherDeployment`, `RetriedOrCopiedProofPaysFirstBeneficiaryOnce` |
| Kailua | A late sibling or validity proof changes a resolved epoch | `SiblingAndValidityProofAfterResolution` |
| Kailua | A duplicate or late proposer cannot withdraw | `DuplicateAndLateBackersCanWithdraw` |
| Kailua | A proof uses other transactions than the sealed ones | `ReceiptFromOtherTransactionData`, `executor.FaultyRollupNodeGetsNoReceipt` |
| Kailua | Bonds are stranded below a faulty claim | `FaultUnderDeepTreeStrandsNoBond` |
| OP Stack | An extreme epoch number or amount blocks later epochs | `LargestEpochAndAmount`, `api.LargestQuantityOverflowsNothing` |
| OP Stack | An agent takes a lagging rollup node's answer for a wrong root | `opstack.UnusableOutputIsUnknown`, `proposer.ProposerIsNotReadyWhileTheRollupLags` |
| OP Stack | A restarted agent misses old disputes | `e2e.RestartedProverFindsOldWorkBehindAFlood` |
| BoLD | A bond leaves while its claim is still pending | `WithdrawalUnderAnothersChild` |
| Cartesi PRT | The rule at the exact deadline is inconsistent | `SubmissionAtDeadline` |
| MegaETH | No proof can verify, because the prover's key is not registered | `e2e.ProverRefusesToStartWithoutBondOrWithUnknownExecutor` |
| etcd | A crash separates the state from its applied index | `storage.WritesAndPositionAreSavedAtomically`; `state_hash` under `kill` |
| NATS | Power loss or one damaged replica loses acknowledged writes | `raftlog.LogKeepsSyncedEntriesThroughPowerLoss`; `durability` under `power_loss` and `damaged_disk` |
| etcd | A wiped or rolled-back member votes | `replica.SuspectReplicaWaitsForTheHolderOfAnAcknowledgedWrite`; `durability` under `wiped_after_acknowledging` |
| RedisRaft, etcd | A reader goes backward on a restarted replica, or on one that installs a snapshot | `client.ReadsNeverGoBackward`, `client.RootStreamResumesWithoutGap`; `linearizability` and `streams` under `long_downtime` |
