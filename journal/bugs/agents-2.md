# agents-2: a killed `l1 deposit` could not be repeated safely

**Found by** a model that tested the users' commands. `l1 deposit` got SIGHUP while its transaction was pending, and had printed nothing.
The user's second run deposited again.

**Cause.** Only the `outcome_unknown` error had the nonce and the deposit ID. `deposit` and `withdrawal start` print theirs before they send, and
the other `l1` commands are safe to repeat unchanged.

**Fix.** The command prints both flags to standard error before it sends with a nonce.

**Test.** `TestKilledL1DepositCanBeRepeated`.
