# One chain of roots on L1

## Problem

One stolen host can fork the reference rollup, and get each fork's roots certified with a different honest voter. The relay of
dae5c98 checks only the order of epochs, so it takes epoch n of one fork and n + 1 of the other. The portal then pays a
withdrawal of the same balance from each. A review found this by reading.

## Options

| option | result |
|---|---|
| Send the checkpoints, and recompute the claim ID on L1 | Not built. The ID is SHA-256(parent, checkpoints), so no shorter proof exists. At 16 gas a byte, the default 60 segments add 31,000 gas, and the target leaves 25,000. More than 4,000 of the allowed 7,200 exceed geth's 128 KB for a transaction. A restored cluster can also resolve the same root under another ID. |
| Require that the same voters have signed n and n + 1 | Unsound: a voter signs any root that a majority has certified, also that of another fork. |
| Pause on a proof of two certificates for one epoch | The thief need not publish the second, and monitors already pause. |
| **Voters sign the root together with its parent root** | Constant cost. Each voter checks the claim IDs itself, so pruned epochs and a voter without a working node need nothing new. |

`Transition` is a further signed type. Root certificates are unchanged, and an old relay still gets those.

No check on L1 was enough by itself. A voter signed a claim whose parent was certified and whose root its node had computed, even
if the node had computed it from another parent. b9d2d45 fixes that.

A relayer is an anonymous client, and requests for certificates share one queue. So a replica with a portal keeps the newest 16
transitions certified, and serves those outside the queue. A longer backlog takes its turn there, 128 epochs a request, and the
replica asks the voters for all of them at once. The delay of such a backlog under a flood was not measured.

## Gas

A later root, with 3, 5 and 7 replicas. The floor is 791,562, so the limit is 870,718.

| relay | gas |
|---|---|
| no check | 845,774; 853,100; 860,400 |
| the last root in its own slot | 858,876; 866,156; **873,460** |
| **192 bits of it in the slot of the epoch** | 848,676; 855,980; 863,272 |
| the same as a replacement, 3 replicas | 853,646 |

The first attempt at sharing a slot saved nothing: Solidity packed the epoch into the signers' slot instead.

## Replacing a deployed relay

The vault is bound to the old relay for good, so that keeps the signers, and the replacement asks it to verify. The factory has
one implementation for the game type, which accepts one creator. `setImplementation` therefore switches relays atomically, and
earlier games and proofs stay valid.

A starting epoch in the constructor was rejected: the old relay continues until a multisignature wallet has switched, and could
take another fork meanwhile. The replacement instead reads the old relay's next epoch at its first root, and looks that root's
parent up in the factory. It can't tell whether the old relay already has roots of two forks. `audit` compares them all.

## Current OP Stack contracts

| subject | in the source | here |
|---|---|---|
| pause | In SuperchainConfig 2.1.0 it expires, `extend` restarts it, and `pause` reverts until `unpause`, even after the expiry. | `PortalGuardian.pause` extends an existing pause, and monitors call it 30 days before the end. The test upgrades portal 3.10.0 to a mock with these rules, and advances 314 days. The guardian of dae5c98 can't extend, so only its alert and its owner remain. |
| failed payment | `OptimismPortal_GasEstimation`, only for the estimation address | recognized; tested with a contract that only reverts so |
| retirement | `createdAt <= retirementTimestamp` | the same, at any portal |
| op-dispute-mon | At 07fdfa7 it has a fixed list of game types, and reads claims and bonds that only a fault dispute game has. It logs an error for any other game, and continues. | unsupported: the game would have to pose as a Cannon game |
| plain transfer | `L2ToL1MessagePasser.receive` withdraws to the sender with 100,000 gas. | A sender with delegated code on L1 can need more. A higher limit would change stored roots, so the reference rollup refuses new such transfers, and still executes stored ones. A real chain keeps that risk. |
| token withdrawal | The messenger does not revert if its call fails, so the portal reports success. | Status reads `FailedRelayedMessage`, and reports no payment until someone has relayed the message again. |

## The minimum balance of the portal

The portal owes the rollup's supply less what it has paid, which takes the logs of both chains. Any fixed default is wrong for
most chains, and one that `init` computes misses existing files. The default is therefore a tenth of the highest balance that the
replica has seen, which it stores. That also alerts for a solvent portal whose users have withdrawn nine tenths, and a replica
with a new disk starts from the current balance.
