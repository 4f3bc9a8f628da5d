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

**Remains.** A majority of the nodes must have executed the lost epochs with this release. Epochs that release 3 executed and
that are pruned since, copied epochs, and those that OP Stack nodes have pruned still need a newer backup or a bridge's
record. Witnesses stay pruned, so no proof can be made for a reopened epoch.
