# upgrade-1: after a restore, the installer waited for a replica that could not become ready

**Found by** a model that tested the upgrade and the restore.

**Symptom.** The steps of `init --replace-signers` stop every service, and then install one host after another. On each host
but the last, the installer waited five minutes for the replica, and failed.

**Cause.** It waits for a replica whose files have changed, so that a majority remains. A restored replica waits for the voters
on the hosts that come later. Installing `absent_voters` had the same problem.

**Fix.** Before the restart, the installer asks whether the replica has a `restored.json`, or reports that it awaits its first
start. Such a cluster has no majority to keep, so it doesn't wait. A marker file keeps the decision for a repeated run.

**Rejected.** Waiting only for a replica that was running or ready would let a loop go on to the next host while a replica of a
running cluster is broken.

**Tests.** `TestInstallerDoesNotWaitForARestoredReplica` and `TestInstallerDoesNotWaitForAReplicaThatAwaitsItsFirstStart`.

**Cost.** One more request to `/readyz`.
