# A successor's voters all used the workstation's L1 node

**Found by** a model that tested the operators' procedures. After "Recover from a wrong root", no deposit was credited while that node was down.

**Cause.** The runbook omitted `--l1-url`. Its other commands need `ARBITER_L1_URL`, which `init` took for that flag. One L1 node then
decided for every voter.

**Fix.** The runbook names the flag. `init` and `audit` already list each voter that shares another host's L1 node. No test covers the
runbook's wording, and the fix costs nothing.

**Failed attempt.** Commit 3da607c made `init --hosts` refuse a remote URL from the variable. It was undone, because every flag is
promised to read its variable, and scripts that follow the manual would have failed.
