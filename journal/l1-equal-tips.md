# A root behind transactions with its own tip

## Problem

A model that measured withdrawals sent 4,800 transactions to L1 with the relayer's tip of 2 gwei. A root then took 22 blocks, and was
never replaced. geth takes the earlier of two equal tips.

The sender did outbid a block that left it out, but only up to its former fee cap ([l1-sender.md](l1-sender.md)). That cap is the tip
plus twice the base fee, and the base fee was a few wei. A replacement needs a tenth more. The fault runs never showed this,
because their builder includes any transaction that matches the market's tip.

## Options

| option | result |
|---|---|
| no limit on the competing tip | not built: one builder's block of 400 gwei would cost the relayer 0.34 ETH |
| outbid a busy block with the first offer | not built: it saves one block, but compounds on the relayer's own backlog |
| a higher initial fee cap | not built: it shrinks batches under the wallet's funds and the node's fee limit, and a node could raise the tip with no busy block |
| **a busy block that leaves the transaction out may double the tip** | chosen. The tip that doubles is the highest of the pending one, the suggested one, 2 gwei and a quarter of the base fee |

The offer is still an eighth above the block's cheapest quarter. Only its limit has changed.

## What a liar can get

| who | before | after |
|---|---|---|
| a node that invents tips, while blocks have free space | 2 gwei or a quarter of the base fee, then the former cap at each block | the same |
| a node that also invents a busy block | any tip up to `max_fee_per_gas`, through its suggestion | the same |
| a builder who fills three quarters of a block, and leaves the root out | the former cap | that, or the doubled tip: 4 gwei at a low base fee, which is 0.0034 ETH a root |

`TestFalseTipsOfBlocksWithFreeSpaceCauseNoReplacement` passes before and after the change.
`TestOneBlockOfHighTipsRaisesTheTipOnlyToTwiceTheUsualLimit` checks the last row.

## Measurements

geth built the blocks from its own pool, which had 4,800 transactions of 574,000 gas from 80 senders, all at 2 gwei. One run each:

| full blocks before the root | blocks before | blocks after | tip after |
|---|---|---|---|
| 0 | 47 | 2 | 2.25 gwei |
| 1 | 46 | 2 | 2.25 gwei |
| 12 | 35 | 2 | 2.25 gwei |

Seed 52001 of `chaos --l1` passed with the change: 334 roots, at most 2 blocks each, and 1.05 times the reference fees. No other seed ran.

At a low base fee, a sudden rise above 4 gwei takes one more block for each doubling, until the node's suggestion has followed.

## External keys

An external key gives the same transaction another hash at each signature. After a lost response, the node would refuse the second
as underpriced, and the search for a replacement would raise the tip. So the sender keeps the last signed transaction of each nonce,
and sends that again while its content is the same.
