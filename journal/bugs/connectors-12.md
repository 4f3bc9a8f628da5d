# `l1 signers --wait` reported finality for a change that was not on L1

A model that tested the connectors found it.

- **Symptom:** After a reorganization of depth 1 it exited with status 0, and both blocks had the old signers.
- **Cause:** It required only that the latest and the finalized block agree.
- **Fix:** Both must have the new signers.
- **Test:** `TestSignersAreFinalizedOnlyIfTheyAreTheExpectedOnes`.
- **Cost and limits:** If the transaction never returns to a block, the command fails at `--timeout` and must be
  repeated.
