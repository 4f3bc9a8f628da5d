# repairs-3: a late retry of a lost deposit never got an answer

**Found by** a model that tested the fixes of the L1 commands. 300 blocks after a transfer had used the nonce, `l1 deposit --nonce`
still answered `outcome_unknown`.

**Cause.** A missing log proves nothing, so the command needed the other transaction, and searched only 128 blocks for it.

**Fix.** It reads the nonce and the vault's deposit count in one finalized block. If the nonce is used, the node has served a log for
each of those deposits, and none is this one, the deposit is lost.

**Test.** `TestDepositIsKnownToBeLostLongAfterATransferWithItsNonce`.

**Cost and limits.** A retry reads every account's deposit logs. With a node that has pruned some, a late retry stays unknown.
