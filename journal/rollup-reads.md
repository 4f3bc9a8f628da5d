# How an agent reads the rollup

## Problem

At 41e9406 an agent made one read of up to 540 outputs, with one 10 s timeout, from one node, after the seal, at the safe
head. Any failure discarded the read. Every benchmark used the reference rollup's bulk method on loopback, so none
noticed. We ran that release's prover through `rollupproxy`, on rule version 1, with 25 s to settle each case. The right
column is the whole test with the new prover, process starts and validity proofs included, one run each, six in parallel
on a shared 8-core machine.

| Node, S = 60 | 41e9406 | Now |
|---|---|---|
| 200 ms per output | not settled | 8.0 s |
| 25 ms per output, 10 epochs | not settled | 8.1 s |
| HTTP 403 for `rollup_getEpochs` | not settled; API key in the log | 6.5 s |
| batches of at most 100 | not settled | 6.5 s |
| 25 calls a second | not settled; API key in the log | 8.3 s |
| every second connection closed | not settled; API key in the log | 9.2 s |

## What op-node does

Read from copies of its `node/api.go`, `sources/l2_client.go` and `eth/sync_status.go`. We did not run it.

- `optimism_outputAtBlock` serves unsafe blocks too, and returns the sync status with each. Only `finalized_l2` is
  irreversible, and the status is zero until the node has initialized.
- Before Isthmus an output needs `eth_getProof`, and so the block's state. From Isthmus on it needs only the header.
- It wraps the execution client's errors as text. So "pruned" has no error code. We match geth's and reth's wording. For
  any other wording, a block counts as pruned if the node refuses it twice and serves its finalized head in between.

## Decisions

**One goroutine per node, not failover.** Failover needs a timeout that tells a slow node from a dead one, and no value
does. Reading all nodes costs three requests per idle half second each, and shows when they disagree. `opstack.Client`
keeps plain failover for commands and the monitor.

**Partial results need an anchor.** A cache of outputs can mix two chains if the node is resynchronized between reads,
and a mixed claim forfeits the bond. An output root commits to the block hash, so the reader takes the highest block
first, and reads it again last. The tracker does the same across epochs.

**Every step survives a failure.** If a retry begins with `optimism_syncStatus`, a node that drops every second request
never gets to the second step. The head, the anchor candidate and the unconfirmed epochs are all kept between attempts.

**Matching the seal is not enough.** After one extra transaction, a node's later epochs can have the sealed inputs again
on another state. A node therefore counts only if it also has the parent's root.

**Disagreement is unknown.** Preferring the first node would keep blocking other wrong claims, but a vanguard that
guesses wrong endorses a wrong root. With vanguards, waiting is safe.

**History is compared newest first, and blocks for 250 ms.** Ten years are 88,000 roots, or 37 minutes at 200 ms an
output and 8 at once. A prover that waited for that would leave the current epoch undefended. The cost is that an agent
restarted long after a wrong root may add correct claims to that chain until the check reaches the root. They forfeit
nothing.

**A pruned parent is accepted.** If that parent's root is wrong, the agent can lose its bond. Refusing lets any wrong
claim resolve when there are no vanguards.

## Not solved

A pre-Isthmus node that prunes a block's state before the block is finalized is unusable. Reading the output early does
not help, because op-node offers no way to confirm that block's hash later without its state.
