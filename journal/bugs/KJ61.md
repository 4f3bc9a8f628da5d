# KJ61: a stranger's deposits of 1 wei blocked the withdrawal of a bond

**Found by** reading this journal, which listed it, and reproduced by the models that tested the tournament and the L1 connectors.

**Symptom.** With a vault deposit in each L1 block, every withdrawal that took a few blocks to sign got `stale_version`.

**Cause.** Anyone can deposit into the vault for any account, and each deposit raised the version that a withdrawal signs.

**Fix.** From rule version 4, a vault deposit raises the version only if the balance was zero. So a withdrawal that got
`no_balance` still can't act later.

The first suggestion covered a custodian's deposits too. By reading, that would break `apply`, which derives the ID of such a
deposit from the version. Strangers can't sign those deposits, so they are unchanged.

**Test.** `TestVaultDepositKeepsAWithdrawalValid`, in `internal/tournament`.

**Cost.** A rule version. A vault deposit no longer cancels a signed withdrawal, which then pays out that deposit too.
