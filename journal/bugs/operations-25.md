# `apply` succeeded while a removed instance kept its role

A model that tested the operator's tools found it.

- **Symptom:** Without the action's file, it exited with status 0 after `init --remove executor-1 --compromised`.
- **Cause:** It checked only the approval of signers.
- **Fix:** It makes every change that it can, and then fails if a retired key has a role or an instance lacks its own.
- **Test:** `TestRolesOfAddedAndRemovedInstancesAreChecked`, `TestDeploymentGrows`.
- **Cost and limits:** `apply` also fails while the files list an instance whose role the governors have removed on
  purpose.
