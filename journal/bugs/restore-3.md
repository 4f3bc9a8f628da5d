# restore-3: a restore from a backup older than `retained_epochs` never settled

**Found by** a model that tested the restore.

**Symptom.** The printed vault restore succeeded, and the arbiter stayed at epoch 3 while L1 had epoch 14.

**Cause.** The rollup nodes had pruned the checkpoints from which agents compute the lost epochs' claims.

**Fix.** A node keeps a copy of each executed epoch's checkpoints, and serves it while the arbiter has not resolved that
epoch.

**Alternatives.** L1 has each root and claim ID, but no checkpoints. Such roots need a trusted history on each later voter,
and a deployment without L1 would gain nothing.

**Test.** `TestPrunedEpochHasCheckpointsOnceTheArbiterReopensIt`, in `internal/rollup`.

**Cost.** 32 bytes for each segment, forever.

**Remains.** Epochs that a majority of OP Stack nodes has pruned need a newer backup, a bridge's record or archive nodes. The fix of
[signers-1](signers-1.md) covers witnesses, copied epochs, and those that release 3 has pruned.
`TestAgentHasAClaimForAPrunedEpochThatARestoreReopens` is expected to fail: a claim needs checkpoints from a majority of the nodes.
