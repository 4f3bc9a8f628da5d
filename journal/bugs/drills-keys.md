# drills-keys: a second `init --replace-signers` printed commands with the wrong keys

**Found by** a model that tested the recovery procedures. Only the output of `init` has the restore's commands, so an operator who has
lost it runs `init` again. The printed `l1 signers` then failed with "--old-key names no majority of the contracts' signers".

**Cause.** `init` took the keys that it replaced for those of the lost cluster. In a second run they are the unused keys of the first.
The `--signer` flags of the printed `restore` named the same wrong keys.

**Fix.** The manifest's new `replacedSigners` lists each voter's last used key and the unused ones since. `--old-key` names all of them,
because `l1 signers` may have run in between, and `--signer` names the first. A key counts as used once `restored-signers.json` has it.

**Rejected.** Naming every keystore in `retired/` would leave `--signer` wrong, which takes one set. Keeping the first run's keys would
reuse them after a restore on another machine, which this directory does not record.

**Test.** `TestRepeatedReplaceSignersNamesTheKeysOfTheLostCluster`.

**Limits.** After a restore without the deployment's directory, the next `--signer` flags name the cluster before that restore.
