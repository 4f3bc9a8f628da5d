# One `l1 deposit` deposited twice after a failover

A model that tested the connectors found it.

- **Symptom:** A load balancer passed the transaction to one node and answered with another's "below minimum". The vault
  received the amount twice.
- **Cause:** The wallet forgot the hash of an underpriced transaction, took its inclusion for that of another
  transaction, and used the next nonce.
- **Fix:** The wallet keeps every hash. It takes a new nonce only once it has found another transaction with the old one
  in a block, which for a payment must be finalized. A missing receipt is no evidence. An unconfirmed call ends as
  `outcome_unknown`, and `l1 deposit --nonce` repeats it safely.
- **Test:** `TestPaymentIsMadeOnceIfOneNodeAcceptsItAndAnotherFindsItUnderpriced` and
  `TestL1CommandsThatAreInterruptedAndRepeatedActOnce`.
- **Cost and limits:** A payment that loses its nonce waits for finality, about 15 minutes on Ethereum. A node without
  the receipt holds a command until `--timeout` instead of 30 s.
