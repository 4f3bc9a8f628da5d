# Settling an existing OP Stack chain

## Problem

The arbiter had settled only the reference rollup, which has no EVM and no deposits. Two things tied it to that chain: the
rollup node sent the seals, and the executor re-executed its transfers. Agents already read op-node's methods.

## What a seal holds

| option | result |
|---|---|
| the epoch's last L2 block hash | Rejected. It determines the output root. An executor that checks headers against it lets the sealer choose the root, and one that also demands canonical blocks lets a wrong seal block every proof. |
| a hash of the transactions | Rejected. Deposits are unsigned: in a prototype, an op-geth follower accepted a mint of 1,000,000 ETH that no L1 log backed. Only derivation detects that. |
| a finalized L1 block hash that nothing depends on | Chosen. Sealers need not agree, and store nothing. |

The cost of that choice: a real proof system would bind its proof to the seal, and would then need a wrong one replaced.

## What a receipt says

A stateless op-geth, prototyped in 50 lines, matched 17 state roots at 130 ms per 1,000 transfers. It accepted wrong
`withdrawalsRoot` values, derived nothing, and could not follow chains that op-geth no longer supports. So the executor
attests instead: it reads two finalized outputs, and signs.

The first design read them from the executor's own host's node alone. That breaks the promise that one wrong rollup node costs no
honest bond. If the node forks inside a segment, its pre-root is still the honest one and its post-root is not. Any bonded guest of
that executor can ask for this receipt, which convicts every honest backer. The executor therefore follows a majority of its nodes, like
the agents. `TestOpStackSettlesWhileOneNodeIsKilledWipedOrForked` asks for exactly that receipt.

## Attaching to a portal

With a vault, nothing resolves before the vault exists, and the portal must not switch before something has resolved. Hence two
runs of `l1 deploy`, the first with `--trial`. A first run that stopped by itself was the alternative. It would have made the
same command harmless before the first resolution, and retire the chain's games after it.

Portal 3.10.0 does not know its chain's ID, so "an epoch of that chain" can't be checked on L1. `init` takes the portal's address
from `optimism_rollupConfig`, from the same nodes that the voters check their roots against.

## The fixture

- The L2 genesis names the L1 messenger and bridge, the arbiter's genesis names the L2 genesis root, and the portal's address derives
  from the arbiter's genesis. Creating the first two from their runtime code, with no constructor, gives them constant addresses and breaks that cycle.
- The driver stores each payload before any node imports it. A killed or wiped node then catches up by the code that follows the head.
- op-node advances the L1 origin by one block at most. The tests' L1 is faster than their L2, so the driver jumps to the finalized block.

## Measurements

The command of docs/runbooks/op-stack.md at 27f7d03, alternating with the reference rollup at its parent commit, which differs only in a
test. Each run had a new seed, accepted 20,000 wrong roots, eliminated 50 identities with 8 proofs, and had no violation.

| run | reference, excess delay | op-geth, excess delay | op-geth, transactions a second |
|---|---|---|---|
| 1 | 1,099 ms | 1,135 ms | 1,064 |
| 2 | 1,095 ms | 1,149 ms | 1,098 |
| 3 | 1,113 ms | 1,143 ms | 1,071 |

The medians differ by 44 ms, against a target of 250. That difference was not profiled. It is not in reading the 60 checkpoints:
the first proposal followed the seal by 13-17 ms on both chains, because agents read finalized outputs ahead.

The window, proof cost and flood lead must be given. Left to its calibration, the benchmark chose proofs of 4.6 s for one chain and 2.9 s
for the other. The transaction rate is the fixture's: the building node executes each block twice, about 15 ms each time for
100 transactions, and nothing overlaps. No arbiter service reads a transaction of this chain to settle it.

## Wrong guesses

- The reference bridge seemed harmless beside a real portal. With an anchor it waits for an import of all earlier withdrawals, so
  it was never ready. A deployment with an existing chain and a vault now has none.
- A chain ID seemed to be a number. kona-node serializes a well-known one as a name, which only reading its source showed.
- `rollup_getWithdrawal` returned one withdrawal per transaction, and the dashboard read the first log. A token withdrawal's first log
  is the token's, and a transaction can start several. Both now filter the receipt by the message passer's address.
- The first test of the operator's steps had an outsider's validity proof resolve epoch 1. An unendorsed claim waits for its window
  even when proven, so the test waited for an hour-long window and timed out.

## Assumptions about other programs

op-node, kona-node and op-reth were never run. These assumptions come from reading their source:

| assumption | read in |
|---|---|
| outputs and sync status have op-node's JSON fields, with block numbers as JSON numbers | kona at 2586fc5: `rpc/src/output.rs`, `protocol/src/block.rs` |
| since Isthmus, an output needs no state | op-node's `L2Client.outputV0`; kona's `engine/src/query.rs` |
| the rollup configuration names the portal as `deposit_contract_address` | op-node's `rollup.Config`; kona's `genesis/src/rollup.rs` |
| kona-node reports a well-known chain by name; `init` then asks for `--chain-id` | the same file, and `alloy-chains` |
| execution-layer sync finalizes an underived block | op-node's engine controller |
| the proof window defaults to 0 | reth's `DEFAULT_ETH_PROOF_WINDOW` |
