# cluster-4: a second revocation reported a voided conviction as faulty again

**Found by** a model that tested the replicas.

**Symptom.** A revocation as compromised voided a conviction, and its epoch resolved. After another such revocation, `getClaim`
returned `faulty` instead of `orphaned`.

**Cause.** The state kept only the latest revocation, which had not affected that epoch. For the same reason an undone proof
became a retry again, and got its first result.

**Fix.** From rule version 4, a revocation stores the sequence and the resolved epoch of the one that it supersedes. A fix in the
query alone was not possible, because the governance history has no resolved epoch.

**Test.** `TestSecondRevocationKeepsAConvictionVoided`, in `internal/tournament`.

**Cost.** A new table, with one key for each superseded revocation. One that was superseded before version 4 stays forgotten.
