# `l1 deposit --nonce` reported another command's deposit

A model that tested the wallet commands found it. The fix of [connectors-8](connectors-8.md) caused it.

- **Symptom:** The retry of a deposit of 5 ETH exited with status 0, and printed a deposit of 1 ETH that had taken its
  nonce.
- **Cause:** The search compared only the account, the sender and the nonce.
- **Fix:** The advice adds `--deposit-id`, the random suffix of the calldata. The retry reuses it, and compares the
  calldata and the amount. It advises a new nonce only once L1 has finalized another transaction with the old one.
  Comparing amounts alone would confuse equal deposits.
- **Test:** `TestRepeatedL1DepositReportsOnlyItsOwnTransaction` and
  `TestDepositIsKnownToBeLostOnceATransferWithItsNonceIsFinalized`.
- **Cost and limits:** One more flag. If the other transaction is no deposit for the account and lies over 128 blocks
  before the finalized one, the result stays `outcome_unknown`, because a missing log proves nothing.
