# `apply` revoked no certificate while a rollup node was down

A model that tested the operator's tools found it.

- **Symptom:** It waited for an unrelated node until its timeout.
- **Cause:** The revocations followed both groups' changes, and only a node itself reported that it votes.
- **Fix:** A certificate is revoked once its holder is in no group. The called rollup node reports the voters, so
  `apply` does not wait for one that is down.
- **Test:** `TestDeploymentGrows`.
- **Cost and limits:** With rollup nodes of an earlier release, `apply` revokes, and then waits as before.
