# The bridges of an L1 successor never became ready

**Found.** A model that tested the runbooks on real processes found it.

**Symptom.** After "Recover from a wrong root" in `docs/concepts/l1.md`, each new bridge's `/readyz` demanded `arbiter bridge import`,
which refuses a deployment that pays through a portal. `init` printed the same advice.

**Cause.** Readiness required an open list of releases, also of a bridge that never releases a withdrawal.

**Fix.** A bridge that leaves withdrawals to a portal is ready with a closed list. It still refuses every claim with
`paid_on_l1`. `init` omits the advice for a deployment with a vault.

**Rejected.** `bridge import --none` in the runbook would record a false statement, and open an incomplete list.

**Test.** `TestBridgeOfPortalDeploymentIsReadyWithoutImport`, which failed without the fix.

**Cost.** None.
