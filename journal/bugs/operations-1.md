# `apply` funded a revoked key

A model that tested the operator's tools found it.

- **Symptom:** After `apply revoke.toml`, the revoked key of a prover received a bond at each run, and withdrew it.
- **Cause:** The bonds and the gas followed the files, and ignored `Rules.RevokedKeys`.
- **Fix:** `apply` sends neither to a revoked key. It makes every other change, and then fails with the name of the
  service that needs a new key.
- **Test:** `TestApplySendsNoBondAndNoGasToARevokedKey`.
- **Cost and limits:** `apply` exits with status 1 while a service with a revoked key lacks funds, although it has
  submitted the revocation.
