# A root without a certificate blocked every bond payout

A model that tested the connectors found it.

- **Symptom:** After a root resolved that no voter certified, the vault received no payout.
- **Cause:** `Sender.SendBatches` ended the round at any error but a revert, and the root batch comes first.
- **Fix:** An error of `Batch.NewCall` skips only that batch. If that batch already has a viable pending transaction,
  the next batch takes the following nonce.
- **Test:** `TestRootWithoutACertificateBlocksNoPayout`.
- **Cost and limits:** Each round still waits up to 5 s for the certificate, and the relayer stays unready.
