# KJ16, KD26: a vault restore accepted keys that had signed after the backup

**Found by** a model that reviewed the contracts. It was confirmed in a unit test only.

**Cause.** The restore counted as old only the source's signers and those of earlier restores. After every voter had been replaced, the
lost cluster's own keys passed, and its payout certificates stayed valid.

**Fix.** `init --replace-signers` saves its keys' addresses in `signers-for-restore.json`. With a vault, every other replica key in the
directory of `init` counts as old.

**Tests.** `TestVaultRestoreRefusesKeysThatBecameSignersAfterTheBackup` and `TestKeysCountAsNewForOneRestore`.

**Cost and limits.** Keys from the third release's `--replace-signers` must be replaced once more. Without that directory the restore
can't tell when a key was made.
