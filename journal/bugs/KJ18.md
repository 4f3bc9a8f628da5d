# L1 can't pass a trusted root that no majority of the rollup nodes has executed

A model that reviewed the fix for [forked records](../faulty-host-review.md) named it as that fix's cost. It is still open.

**Trigger.** A restore or an upgrade leaves a root without checkpoints, L1 has not passed it, and most rollup nodes have skipped its
epoch with a snapshot. Pruning alone doesn't cause it, because a reference node serves every epoch's last block forever.

**Cause.** A voter signs the transition to such a root only if its own node has executed the epoch.
`TestTrustedRootWithoutCheckpointsGetsATransitionBesideANodeThatHasCopiedIt` shows the refusal, and is expected to fail.

**Why it stays.** Nothing else links the root to its parent. Accepting a copied root would let a thief who forges the rollup's
membership join two forks on L1, which pays twice. The missing evidence is an execution of the epoch.

**Way out.** An empty node without `sequencer.signers` installs no snapshot, and executes every block from the group's log. The
[manual](../../docs/runbooks/rollup-nodes.md#add-or-replace-a-node) now has that step. The nodes don't take it by themselves.
