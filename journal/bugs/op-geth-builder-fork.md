# The op-geth devnet could build a block on a forked node

A model found it in one run of the end-to-end tests on an overloaded machine.

- **Symptom:** `TestOpStackSettlesWhileOneNodeIsKilledWipedOrForked` timed out. Two nodes answered SYNCING to every
  import, and no block was built.
- **Cause:** By reading: `SetExtraDeposit` fell between the selection of the builder and its import of the last block.
  It then built on its fork, and that block entered the shared log.
- **Fix:** The driver checks the builder again after that import, and otherwise builds the block on another node.
- **Test:** That test, unchanged. The race was not reproduced on purpose, and has no test of its own.
- **Cost and limits:** None.
