# A repeated vault restore reused keys that had signed payouts

A model that tested the runbooks found it. The printed restore was repeated while a payout of the first restored cluster
waited in L1's pool. The vault credited that payout, the arbiter made another with its number, and no later one was
credited.

**Cause.** The check for new keys compared them only with the voters of the source, which preceded the first restore.

**Fix.** Each restore lists its keys in the deployment's `restored-signers.json` before it publishes its output. A vault
restore refuses them, and one without a vault treats them as old keys. `--never-started` allows a correction before any
replica has run. The printed steps end with a backup.

**Test.** `TestKeysCountAsNewForOneRestore` and `TestVaultRestoreRefusesTheKeysOfAnEarlierRestore`.

**Cost.** A new file. The flag is the operator's word, and restores by earlier releases are not listed.
