# The L1 runbook failed for a wrong epoch 1

**Found by** a model that read the runbook.

**Cause.** The successor's anchor is then block 0, like that of a new chain. `l1 deploy` refuses to attach such a deployment to an existing
portal unless `network.toml` names it, and the runbook omitted that key.

**Fix.** The runbook has the step. The refusal stays, because attaching another chain's deployment voids the portal's games.

**Test.** `e2e/l1_portal_test.go` already shows the refusal, and the takeover with that key.
