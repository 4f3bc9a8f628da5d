# A successor's voters all used the workstation's L1 node

**Found by** a model that tested the operators' procedures. After "Recover from a wrong root", no deposit was credited while that node was down.

**Cause.** The runbook omitted `--l1-url`. Its other commands need `ARBITER_L1_URL`, which `init` took for that flag. One L1 node then
decided for every voter.

**Fix.** The runbook names the flag. No test covers its wording, and the fix costs nothing. Neither `init` nor `audit` can tell
one shared node from a name that each host resolves to its own, so a URL that all voters have is still the operator's word.

**Failed attempt.** Commit 3da607c made `init --hosts` refuse a remote URL from the variable. It was undone, because every flag is
promised to read its variable, and scripts that follow the manual would have failed.
