# An agent kept its revoked key unnoticed

A model that tested the operator's tools found it.

- **Symptom:** With the new key as `key-2.json`, `apply` and `audit --strict` passed, and the agent endorsed nothing.
- **Cause:** Every keystore in the directory counted, although only executors, rollup nodes and sealers read them all.
- **Fix:** Only the configured key counts for the other services. Both commands report any instance whose usable keys
  are all revoked, a voter's included.
- **Test:** `TestOnlyAServiceWithAKeyRingUsesAFurtherKeystore`.
