# KJ16, KD26: a restore accepted keys that had signed after the backup

**Found by** a model that reviewed the contracts. It was reproduced in unit tests only.

**Cause.** The restore counted as old only the source's signers and those of earlier restores. After every voter had been
replaced, the lost cluster's own keys passed as new. With a vault, its payout certificates stayed valid. Without one, the restore
demanded no fence, so the old replicas could certify beside the new ones.

**Fix.** Every signer that an action of the source, a record or a signed file has approved counts as used. With a vault, so does
every listed voter in the directory of `init` whose key is not from `--replace-signers`, because no record need have its
approval. `--never-started` overrides both.

**Failed attempt.** Refusing every key that is not from `--replace-signers` also refused a replica that no file named, and that
had never started. Without a vault, that rule would demand old hosts after two lost ones were replaced only in the files.

**Tests.** `TestSignersThatWereApprovedAfterTheSourceCountAsOld` and `TestVaultRestoreTakesOnlyTheKeysOfReplaceSignersAsNew`.

**Cost and limits.** The manifest has the optional field `restoreKey`. Keys from the third release's `--replace-signers` need
`--never-started`. If the directory of `init` and every record of the approval are lost, nothing shows when a key was made.
