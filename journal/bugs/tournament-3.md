# tournament-3: a guest made the executor lose the deployment's own job

**Found by** a model that tested the tournament, the agents and the executors.

**Symptom.** A guest requested the prover's job and cancelled it during the download. The prover's call then stayed queued
beside idle slots.

**Cause.** `joinTask` found the abandoned task, and then released its slot to restart the download in the foreground. That
removed the task, which had no caller yet, so the prover joined one that the scheduler no longer knew.

**Fix.** The release precedes the lookup, which creates the task again if necessary.

**Test.** `TestOwnProverGetsAJobThatAGuestAbandonedDuringItsDownload`, in `internal/executor`.

**Cost.** None.
