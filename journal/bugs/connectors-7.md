# A repeated `apply` deposited a bond twice

A model that tested the connectors found it.

- **Symptom:** After an interrupt with a pending deposit, a second run before the next block left the proposer with two
  bonds.
- **Cause:** `apply` read the deposits, and only then waited for the key's pending transactions. Gas and pausers had the
  same order.
- **Fix:** `l1.Sequence`, which `l1 deploy` now shares, fixes a nonce and the block that precedes it. `apply` plans its
  calls from that block, and plans again if another transaction takes a nonce.
- **Test:** `TestL1CommandsThatAreInterruptedAndRepeatedActOnce`.
- **Cost and limits:** Each plan with calls is read twice. Two runs that pay from different keys can still both deposit.
