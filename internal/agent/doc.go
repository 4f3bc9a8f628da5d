// Package agent derives the correct chain from a majority of the configured rollup nodes. A node's answer counts only
// if:
//
//   - It reports every block of the epoch as finalized. Safe blocks can still be replaced.
//   - It has the parent claim's root before the epoch, or has pruned that block and the root is certified.
//   - Its inputs equal the seal, if it reports them. The reference rollup does, and op-node does not.
//
// # Resolved roots
//
// At its start, an agent compares the resolved roots with the rollup, newest first, back to the genesis or to the first
// pruned root. A prover stops at the roots that it has compared in an earlier run. After a wrong root the agent
// proposes nothing more, and /readyz names the root. A prover remembers it across restarts, until a restore undoes it
// or a majority confirms it.
//
// This comparison never leaves an epoch undefended. The first proposal waits for the newest 8 roots and for as many
// more as take 250 ms, but no longer than a quarter of W or 2 s once a node answers. The rest continues in the
// background. So an agent can propose before it finds an old wrong root, but only on a confirmed parent, which risks no
// bond. The monitor compares all history, and reports what it can't.
package agent
