# An OP Stack node's copied blocks count as executed

A model that read the manual listed three suspicions under this ID.

**A foreign node that has pruned the anchor** is fixed: see [KJ21](KJ21.md).

**An attesting executor signs any inputs root** (KJ44). That has no effect. The roots in its receipt are those that a majority of
its nodes has finalized, whatever the request says. The tournament rejects a receipt whose inputs root is not the seal's
(`TestFailureCaseReceiptFromOtherTransactionData`), and an honest prover could get the same receipt for the seal's.

**Copied blocks** remain open. After execution-layer sync, from a snapshot or with `--l2.follow.source`, a node's outputs and sync
status are those of a node that has derived the blocks. So one faulty node and one that copied from it are a majority.
`TestOpNodeThatHasCopiedWrongBlocksGivesThemNoMajority` shows that with mocks, and is expected to fail.

**Considered.** `optimism_rollupConfig` is equal on both. Just after a sync, the finalized block can have an L1 origin that is not
finalized, but that ends with L1's next finalizations, while the block stays underived. Only deriving the chain again would tell,
which is a rollup node's job. The [manual](../../docs/runbooks/op-stack.md) therefore excludes these settings.
