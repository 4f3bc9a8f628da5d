# KD22: an upgrade with stopped voters certified nothing again

**Found by** a model that read the manual's caveats. A model that tested the upgrade showed that it had no remedy.

**Symptom.** `init --upgrade` printed a warning and exited 0 while the voters were stopped. The upgraded voters could not check
the pruned epochs, and signed nothing. Repeating the command failed in the same way.

**Cause.** The command treated an incomplete trusted history as a warning. It read only certified roots, and voters without
the history have none.

**Fix.** The command exits 1 until the history is complete, also if unsigned deposits need `--deposit-total`. For a first file
it falls back to the resolved claims, which need no certificate. A majority of the voters must report them, and a majority of
the rollup nodes must have every retained root up to the recorded one. It has no such fallback for a later file or for a genesis
of rule version 3: there, a faulty host could have written a wrong root into an epoch that is pruned by now.

The settings are still written before the failure. On one host the earlier release then refuses them, so the repetition has to
work with voters of either release.

**Tests.** `TestUncertifiedHistoryEndsAtARootThatTheRollupNodesConfirm`, in `internal/ops/reconcile`, and
`TestUpgradeWritesEverySettingOfANewDeployment` for the exit status. Two end-to-end tests upgraded a deployment that had never
run, and now start its voters.

**Cost.** A script that upgraded a stopped deployment now sees status 1. The fallback makes one request for each resolved epoch
and voter.
