# Scanning L1

## Problem

At 869c424 each reader of L1's history had a loop of its own. A model that used the product found two failures:

- The monitor read the unfinalized games from the oldest on, with three requests each, and started again after any error. With
  stalled finality and a quota of 300 requests in 10 s it never reached the newest game, so a wrong root caused no pause.
- A repeated `l1 deposit` searched the logs down to block 0. On a node with history expiry it stayed at `outcome_unknown`.

`audit`, `l1 unpause` and `restore` read every game from the oldest on, and ended at the first error. A request gave up on a
rate limit after 1.2 s. Ten years of hourly roots are 88,000 games, which took 264,000 requests.

## The scans

| scan | order | ends at | progress across a restart |
|---|---|---|---|
| the monitor's `GameWatcher` | the newest page in every round, then one page of older games | index 0 of the factory | `verified_games.json` |
| `VerifyGames`, `ReadGameRoots` | newest first | index 0 of the factory | a checkpoint in the user's cache directory |
| a repeated deposit | newest first | the first equal deposit, or the sender's deposit with a lower nonce | that checkpoint |
| a restore's lost payouts | newest first | the first payout that the backup lacks | that checkpoint |
| a withdrawal's finalization | newest first | its event, expired history, or 20 s | that checkpoint, in `l1` commands |
| the vault's deposits | oldest first, from storage | the end of the list | none |
| earlier game types, in `l1 deploy` and `VerifyGames` | newest first | the retirement time | none |
| the transaction with a nonce | newest first | 128 blocks | none |

The first five use `scanner`, which halves a page after a failure and doubles it again later. All but the watcher and the last
repeat a read with `retryRead`: for two minutes of outage, or three rejections. The watcher's next round is its retry. All wait
for a quota, through `WithQuotaWait`.

## Options

| question | option | result |
|---|---|---|
| How to read many games | JSON-RPC batches | not built: they save round trips, but a quota that counts calls gains nothing |
| | the relay's logs | not built: nodes expire them, and an omitted log is silent |
| | Multicall3 | not built: two requests a page too, but the monitor would trust a third contract that a chain can lack |
| | one `findLatestGames` of our type | not built: below our first game it walks the chain's whole earlier list in one call, and so can run out of gas. A node that lags answers it with an empty list, which would count as "no older game" |
| | **`gameAtIndex` of the highest unread index, then `findLatestGames` of that type** | two requests for each type in a page. Every index needs a positive answer, and other types are skipped 1,024 at a time |
| Where the games end | at the game of epoch 1 | unsafe: the relay does not check a game's L2 block, so stolen keys can post such a game above a wrong one |
| | after `nextEpoch - 1` games | not built: wrong after a change of the factory, and blind to games of another implementation |
| | **at index 0** | needs no assumption |
| Where the logs end | at a creation block that the contract stores | existing vaults have none, and their address depends on their code |
| | at a block found with `eth_getCode` | not built: it needs an archive node |
| | **at the oldest log that the contract's state says is needed** | a deposit with no equal one in the vault needs no log at all |
| Who waits for a quota | every request | not built: a service's readiness would report a refusing provider only after its timeout |
| | **requests whose context asks for it** | whole commands ask, because the scan uses up the quota for the reads after it. Without that, `audit` failed at `payoutCount` |
| What the monitor stores | every verified root, as before | 7 MB at 88,000 roots, rewritten for each new one |
| | **the ranges of indexes that are not verified, and the roots of unfinalized games** | its size does not grow. The old record is read, and shrinks as its games are covered |
| What a command stores | the results of its verification | not built: the next run can have repaired rollup nodes, and `unpause` must not trust the old ones |
| | **the finalized games that it has read, for that node's URL, until a scan completes** | the next run compares all of them again |

The log searches first stored nothing. They now share the games' checkpoint through `scanner.readList`, which took the place of that
code in `game_history.go`. It holds the finalized blocks' logs, and no conclusion from them. A search that ends for any other reason than a
failed read or its context removes the checkpoint, so that a log which a node has once omitted is not omitted for good.

A restarted monitor still compares the games that it has verified before, one page a round, because its rollup nodes can
have been repaired. Only a contradiction counts there. A stored count above the node's list is lowered to that list, so a node that
once overstated it hides no new game.

Eight claims are verified at once. The watcher gives each batch a minute, and stops asking the arbiter after one timeout in it.
Otherwise 127 roots of future epochs and silent replicas would use up that minute, 5 s for every eight, before an earlier wrong root.

## Measurements

One geth had two real factories, with 250 and 88,000 games. A proxy added a quota of 300 requests in 10 s, or 200 ms to each
request. The rollup was a function in the same process, so these are the costs of L1 alone. Each figure is one run on three shared
cores, and the cases with a quota or latency ran concurrently. Requests are the answered ones, and include about 8 to find the contracts.
The watcher slept 1 s between rounds. Runs of the old code were ended after 300 s.

| job | games | provider | before | after |
|---|---|---|---|---|
| the watcher finds the newest game wrong, finality stalled | 250 | quota | never; 9,000 requests | 0.05 s; 12 |
| | 250 | latency | never; 1,469 | 2.5 s; 12 |
| | 88,000 | quota | never; 9,000 | 0.06 s; 12 |
| | 88,000 | latency | never; 1,467 | 2.5 s; 12 |
| the same, all games final | 88,000 | quota | 0.15 s; 106 | 0.06 s; 12 |
| | 88,000 | latency | 21.6 s; 106 | 2.5 s; 12 |
| the watcher finds the oldest game wrong | 250 | quota | 21.6 s; 777 | 0.07 s; 14 |
| | 250 | latency | 164 s; 774 | 2.9 s; 14 |
| | 88,000 | quota | 2,908 games in 300 s | 701 s; 2,758 |
| | 88,000 | latency | 456 games in 300 s | 1,254 s; 2,758 |
| `VerifyGames` | 250 | direct | 0.54 s; 758 | 0.02 s; 11 |
| | 250 | quota | fails after 97 games | 0.10 s; 11 |
| | 250 | latency | 154 s; 758 | 2.3 s; 11 |
| | 88,000 | direct | 190 s; 264,008 | 4.6 s; 181 |
| | 88,000 | quota | fails after 97 games | 4.7 s; 181 |
| | 88,000 | latency | 489 games in 300 s | 41 s; 181 |
| | 88,000 | 20 requests in 10 s | fails after 4 games | 92 s; 181 |

The last row is at its limit, which is 90 s for 181 requests. With latency, 36 of the 41 s are round trips, and concurrent pages
would shorten them. Of the watcher's 701 s, 686 are its own interval: it takes 128 old games a round, so that a slow rollup node
delays a new root by little. With real processes the portal was paused 1-2 s after the wrong root under the quota, and 4 s with latency.

## What failed

- The first version of the deposit search reached main with a regression, because only the package's tests had run. It skips
  deposits of another amount, and so no longer said that the nonce "is not finalized yet".
  `TestRepeatedL1DepositReportsOnlyItsOwnTransaction` found it.
- The first test of the watcher's progress passed on the old code. Its wrong game was the oldest, which that code read first.

## Not done

- The rollup's side of 88,000 comparisons was not measured. It is one query a game, or two in the monitor, and a command repeats
  all of them after a restart. `audit` can need a longer `--timeout` than its 10 minutes.
- If a node silently omits the oldest log that a search needs, it continues to block 0. The
  [review](l1-safety-review.md) added a stop at the contract's creation.
- A deposit is still undecided if an equal one for the same account lies in expired history, the sender has made no later deposit
  for it before that nonce, and the nonce's transaction is over 128 finalized blocks old. The error then names the missing block.
- A quota that refuses for more than two minutes ends a command. The checkpoint keeps its games.
