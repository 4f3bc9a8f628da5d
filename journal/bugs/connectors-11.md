# `l1 deploy` without `--portal` took over a portal too early

A model that tested the connectors found it.

- **Symptom:** After a trial, the command retired the portal's games although no epoch had resolved.
- **Cause:** The check ran only for a portal from the flag or the file, while `Deploy` also finds one through the vault.
- **Fix:** For an anchored deployment, the command first takes the portal from the vault.
- **Test:** `TestL1WrongRootPausesThePortalAndASuccessorPaysTheWithdrawals`.
- **Cost and limits:** None.
