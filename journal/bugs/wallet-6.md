# `l1 deposit --wait` reported a lost deposit as made

A model that tested the wallet commands found it. Commit 48c776e caused it.

- **Symptom:** After a reorganization had given the nonce to another transaction, the command ended with "has made the
  deposit, so do not repeat it".
- **Cause:** Every error of the wait got that text, although the deposit was not final.
- **Fix:** The error says that the credit is unconfirmed, and gives the flags for a retry, which is safe in either case
  ([wallet-2](wallet-2.md)).
- **Test:** `TestRepeatedL1DepositReportsOnlyItsOwnTransaction`.
- **Cost and limits:** The command still waits until `--timeout` for a lost deposit.
