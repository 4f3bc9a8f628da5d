# KD27: a false deposit locked every bond

**Found by** a model that read the manual. Another reproduced it with one L1 node that all replicas shared, which reported a block as
finalized before a reorganization removed it.

**Cause.** A payout certificate covered every credited deposit, and the vault refuses one that covers a deposit which it lacks.

**Fix, in part.** A payout comes only from earlier deposits to its source. A replica now reads its last credited deposit from L1 each second.
Beyond what its node confirms, a certificate covers only the deposits that can fund its payouts, and voters refuse one that covers fewer.
So other accounts' bonds are paid, and a false deposit is still never paid from them. No rule changes.

**Tests.** `TestFalseDepositDoesNotLockAnotherAccountsBond` and `TestFalseDepositIsNotPaidFromAnotherAccountsBond`.

**Cost.** While a replica's node lacks the last credited deposit, each certificate reads the lists of deposits and payouts.

**Remains.** Later deposits are not credited, and the first payout from the false deposit's account blocks all later ones, because the vault
credits one chain of payouts in order. `TestPayoutOfAFalseDepositDoesNotBlockLaterPayouts` is expected to fail.

**Rejected.** A rule that voids the deposit comes too late once its payout is in the chain, which the attacker achieves while the node still
lies. It would also let that node void real deposits, and would rewrite two lists that bridges take to be permanent. Certifying the payout
anyway pays it from other bonds. Prevention needs a consensus light client, because no answer of an execution node proves finality.
