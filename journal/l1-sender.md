# Sending L1 transactions

## Problem

At dae5c98 the services raised both fees by 25% every two blocks without inclusion, and doubled them at any rejection.
18 dropped pauses made the next one cost more than the monitor had, and 20 rate-limit errors made one root cost 0.12 ETH.
Batches had a fixed size, a batch that could not be sent kept its nonce, and commands never replaced a transaction.

## What other senders do

| case | op-service's txmgr (015447e) | Nitro's data poster (005db3f) | here |
|---|---|---|---|
| when fees rise | on a timer, and at an underpriced error | by a formula of age and backlog | on evidence, once a block |
| upper limit | a multiple of the suggestion | a multiple, and a share of the balance | the balance, the node's limit and `max_fee_per_gas` |
| rejections | matched by text; others raise nothing | | the same |
| funds of several pending transactions | | the first gets half | payouts leave a reserve, and a root cancels them |

Neither fits as a library. Both carry a fixed list of transactions to inclusion, while our calls become obsolete whenever
another relayer is faster.

## Options

| question | option | result |
|---|---|---|
| Was it dropped, or is it underpriced? | raise on a timer, up to a multiple of the suggestion | not built: every outage would end at that multiple |
| | broadcast it again, and look for "already known" | not built: after a drop it resends a batch that has become too small |
| | **ask the node for it by hash** | a missing one is rebuilt at the usual fees. After 120 dropped or refused pauses the tip is unchanged |
| How high a tip? | the node's suggestion | it samples 20 blocks, so it follows a spike late |
| | **match the cheapest quarter of a busy block, and outbid one that left us out** | limited to the former cap, because one builder controls a block. [l1-equal-tips.md](l1-equal-tips.md) widens that |
| Roots behind payouts | one pending transaction | not built: payouts would starve whenever epochs are as short as blocks |
| | **at each head, batches take the nonces in order of urgency** | needs no cancellation, except to free funds |
| Batch size | a binary search | up to seven simulations of 60 million gas |
| | **proportional guesses within a bracket** | 200 roots take 3 blocks. Their state alone needs 2.4 |

A suggestion of 400 gwei cost 0.4 ETH a root. It now counts only up to 2 gwei or a quarter of the base fee, unless the latest block
is busy and pays more. A wallet that can't pay the tip offers what it has above the base fee.

A command may not repeat its call, so it keeps one nonce, and takes another only if the node refused every transaction
as underpriced.

## What the fault run found

The first version halved a batch whenever a block had no room for it, and grew it by a quarter per inclusion. Its unit tests
passed. In seed 1 of `chaos --l1`, nine full blocks shrank the batch to one root. 15 roots were then late, by up to 9 blocks,
because epochs arrived almost as fast as single roots left. A batch now falls only to a quarter of a block, for eight
blocks, and the same seed has 2 blocks at most. Outbidding a full block with the first offer came in the same commit. It was
not measured by itself in a fault run; `TestRootOutbidsTheTransactionsThatFillABlock` shows it.

Seeds 7101-7120 then ran together on one 32-core machine. All ETH was right, and 13 passed:

| seeds | violation | cause | fix (e255ef8) |
|---|---|---|---|
| six | the backlog took 8 blocks | one relayer's batch filled the block, and the other took that for a crowded chain | only a batch that is still due can shrink |
| 7113 | one root took 3 blocks | a block of high tips was under the 95% that counted as full | match the tips of a block above 75%. Outbidding it would compound on the relayer's own backlog |

Two relayers cost 1.04-1.10 times the reference fees. The slower one's call reverts, and pays for its calldata.

Seeds 7201-7220 followed, at 5cc0e2f. All ETH was right again, and 14 passed. The others had two causes:

| seeds | violation | cause | fix |
|---|---|---|---|
| 7202, 7206, 7208, 7210 | the backlog took 6-10 blocks | in 7202, both first batches just missed a block, which then counted as having no room | shrink only at the second miss |
| 7204, 7213 | roots took 5 and 4 blocks after a relayer's restart | its unknown transaction had the tip of an earlier spike. The guessed tip rose slowly, while the doubling cap shrank the batch under the node's fee limit | up to six offers at one head, each with half as much tip again. The cap rises with the tip, and doubles only if all are refused |

With both fixes, all of seeds 33001-33020 passed at 2b47f2f, four at a time on each 6 of 32 cores. A root took at most 2 blocks,
also after a fault, and the backlog 3 to 4. Fees were 1.04 to 1.10 times the reference. Each fix also has a test on geth:

| test | blocks before | blocks after |
|---|---|---|
| `TestBatchThatArrivesTooLateForOneBlockKeepsItsSize`, 40 roots | 3 | 1 |
| `TestRestartedRelayerReplacesItsHighTipTransactionInOneBlock`, 18 roots | 6 | 1, or 2 if each offer adds an eighth to the cap |

A chain that is really crowded now costs one more block before a batch shrinks. A node that falsely answers "underpriced" can
obtain the highest guessed tip, which is about the base fee, at one head.

With transitions and the limit on suggested tips, all of seeds 43001-43020 passed at 1e4915a, four at a time on 8 shared cores.
They relayed 6,651 roots, and paid 382 withdrawals and 349 bonds to the wei. A root took at most 2 blocks, also after a fault,
a pause 1 and the backlog 3. Fees were 1.04 to 1.09 times the reference.

Of two earlier trials, 42001 passed. In 42002 all ETH was right, but 29 roots were late, and one took 5 blocks. Other work had
raised the load average to 190 by its end, and the relayer was sending for heads that were no longer the latest. It was not repeated.

## Not done

- Under the Osaka rules a transaction has at most 16.7 million gas, and a relayer sends one batch of roots per block. A second
  would have to be simulated on top of the first.
- The texts of other clients' rejections are untested. Only geth ran.
