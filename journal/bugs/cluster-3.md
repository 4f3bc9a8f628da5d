# cluster-3: a cut-off replica acknowledged a seal that a revocation had voided

**Found by** a model that tested the replicas.

**Symptom.** The majority committed a revocation as compromised. A replica without a majority then answered a repeated seal
with its old result, while the cluster had no sealed epoch. A repeated proof would not have convicted its claim again.

**Cause.** Admission answers a retry from the local state, with no read barrier. That is right only for a result that nothing
can undo.

**Fix.** The retry of a seal or a proof takes the barrier that a rejection takes, and is checked again behind it.

**Test.** `TestPartitionedReplicaConfirmsNoRetryThatARevocationCanUndo`, in `internal/node/api`.

**Cost.** Such a retry waits for one round trip to a majority, and gets `no_quorum` without one.
