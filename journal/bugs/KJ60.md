# A pre-Isthmus node that prunes a block's state before it is finalized

A model that read the journal listed it as a hang. Its other half, an agent without a majority of its nodes, is [KD9](KD9.md).

**Result.** It breaks no promise, and no code changed. The [manual](../../docs/runbooks/op-stack.md) requires such an execution client to keep
the state of all unresolved epochs. A node that doesn't is a faulty node: it casts no vote, and delays nothing beside two others
(`TestOneFaultyNodeOfThreeIsOutvoted`, with the fault `pruned`). If it is the only one, the query ends at once with `ErrPruned`,
and succeeds once a node has the state (`TestOutputsOfTwoChainsAreNeverMixed`). Both use a mock.

**Rejected.** Reading the output before the block is finalized would stake bonds on a block that can still be replaced, because
op-node can't confirm that block's hash later without its state.
