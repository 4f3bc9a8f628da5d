# Relayers kept a replacement relay that a reorganization had removed

A model that tested the payers found it.

- **Symptom:** After L1 lost the `setImplementation` of `l1 deploy`, no root arrived until the relayers restarted.
- **Cause:** `followReplacement` never read the factory again once it had found a replacement.
- **Fix:** A deployment that began with the second release's relay takes its relay from the factory at each head, in
  both directions.
- **Test:** `TestLocatorReturnsToTheEarlierRelayIfItsReplacementIsUndone`.
- **Cost and limits:** Three more L1 reads for each block, for the relayers and replicas of such a deployment.
