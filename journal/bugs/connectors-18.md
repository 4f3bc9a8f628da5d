# Two concurrent `l1 deposit` commands reported one transaction

A model that tested the connectors found it.

- **Symptom:** With one key and equal amounts, both printed "deposited 1 ETH", and the vault had 1 ETH.
- **Cause:** Both signed the same bytes.
- **Fix:** The calldata of a deposit or a claim ends in 8 random bytes, which the contract ignores. The command that
  loses the nonce takes the next one, as in [connectors-8.md](connectors-8.md). A lock on the keystore would not
  cover two hosts or two copies of a key.
- **Test:** `TestEachOfTwoConcurrentEqualDepositsIsMade`.
- **Cost and limits:** 8 bytes of calldata.
