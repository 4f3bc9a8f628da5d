# signers-1: a restored dispute never settled once its epoch was pruned

**Found by** a model that tested the fix of [restore-3](restore-3.md). A backup held a wrong claim of epoch 1. After the restore the
arbiter stayed at epoch 0 for good.

**Cause.** The rollup nodes kept a pruned epoch's checkpoints, but not its witnesses, so nobody could prove the wrong claim's fault.

**Fix.** A node executes each pruned or copied epoch again while the arbiter has it unresolved, and prunes it once it resolves. It never
deletes signed transactions, trie nodes or an epoch's last block, and the ledger follows from the generated transfers. The result must
equal the stored last block. A copied epoch then counts as executed from its parent, exactly like the first epoch after a snapshot, so the
host's voter can sign it.

**Rejected.** Dropping the source's pending claims loses acknowledged submissions, and the attacker can propose again. A certificate that
the rollup nodes keep would not cover the epochs after it, or data of earlier releases.

**Tests.** `TestPrunedEpochHasWitnessesUntilItResolvesAgain` and `TestCopiedEpochHasCheckpointsOnceTheArbiterReopensIt`.

**Cost.** One empty key for each rebuilt epoch, and up to `retained_epochs` more epochs on disk until they resolve. The replay of the ledger
starts at block 0 and takes one core. It was not timed at full size. A replica that reports too low a resolved epoch can cause that work.
