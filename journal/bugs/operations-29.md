# `--replace-signers=false` replaced the signers

A model that tested the operator's tools found it.

- **Symptom:** `init` gave every voter a new key.
- **Cause:** `IsSet` is true for a boolean flag with any value.
- **Fix:** `cliutil.FindActiveFlag` ignores a false one. `init`, `RejectFlags` and `arbiter-bench chaos` use it, and
  `draft` tests the value of `--compromised`.
- **Test:** `TestFalseBooleanFlagIsNotActive`.
