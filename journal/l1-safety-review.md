# Review of the L1 scans, the pause and the migration

A model that wrote none of [l1-scans.md](l1-scans.md), [portal-pause.md](portal-pause.md) and
[factory-migration.md](factory-migration.md) read their code and tried to break it against geth. Each bug below has a test that
failed before its fix. The current OP Stack contracts were the test doubles, so no stock game was actually paid against.

## Bugs

| # | steps | result | fix |
|---|---|---|---|
| 1 | `l1 deploy --reattach` retires the stock games, and selects the arbiter's type in its next transaction. Somebody creates a stock game in between. | That game stays valid, no monitor reads it, and no challenger need be running. The manual asked for one transaction, which the command itself does not use. | The type is always selected first. |
| 2 | The guardian selects the type, and the retirement is forgotten or interrupted. | `audit` and `l1 unpause` passed. After a recovery from a wrong root, `unpause` would have let the portal pay against it. A repeated `l1 deploy` stopped its search at the newest arbiter game, so after a reattachment it found nothing. | `findUnretiredGame` searches down to the retirement time, for `deploy`, `audit` and `unpause`. |
| 3 | Governance shortens the portal's delay while a monitor runs. Stolen keys post a root that the rollup nodes can't decide yet. | The monitor waited half of the old delay: 3.5 days, against a new delay of 1 s. Also at 869c424. | It reads the delay in each round that has an undecided game, and moves the due times forward. |
| 4 | A command is interrupted while its L1 node follows a wrong chain. The node is repaired, and keeps its URL. | The next `unpause` or `audit` compared the cached games, and missed a wrong root. | The checkpoint names the scan's head block, which the node must still have. |
| 5 | The same for a monitor's `verified_games.json`. The other chain has a root of a future epoch at a verified index, and the replicas don't answer. | Only a contradiction counted there, so the game never became overdue. | The record has the highest verified L2 block. A game above it counts as unverified. |
| 6 | A `PortalGuardian` of release 4 has a former lockbox, and all chains are paused. | Every simulation passed, so the monitor was ready. | An outdated guardian fails the simulation of a paused portal. |
| 7 | The same, or a custom pause call, and the monitor has a reason to pause. | It sent a successful pause that set no expiry, and so was due again in the next round, until its ETH was gone. | A paused portal gets a second pause only from a call that sets the identifier's expiry. |

Two steps of the manual were unsafe or incomplete. It said that monitors repeat a pause that a new lockbox has ended, but a mature
withdrawal can be paid in the upgrade's block. And the recovery from a wrong root left the old monitors as deputies, who would pause again.

## Choices

| question | option | result |
|---|---|---|
| The order of a reattachment | retire, select, then retire again if a stock game came between | Rejected: it is safe only if the operator runs the command once more. |
| | **select, then retire** | Roots that a relayer posts in between are void, so withdrawals can wait for one more epoch. It removes a special case. |
| Finding an unretired game | stop at the first own game that was respected when created | Wrong after two changes of the type without a retirement. |
| | **read every page down to the retirement** | `audit` and `unpause` read the list twice on a portal with a registry. By the count in l1-scans.md, that is about 190 more requests for ten years. |
| Binding a monitor's record to its chain | a block hash, as for commands | Not built: it needs a request for each newly final game, and a restart compares all games again anyway. |
| Ending a log search at the creation | a creation block in the contract | Deployed vaults have none. |
| | **`eth_getCode` after every eighth query** | It needs old state. Any other node refuses, and the search continues as before. |
| An old withdrawal's result | a longer timeout | The dashboard and `withdrawal status` wait for it. |
| | **first search the 100,000 blocks after the first proof matured** | In the test, a payment 10,000,000 blocks back is found within 30 log queries of 10,000 blocks. The search from the head needs 1,000. |
| Storing a log search's progress | | Not built. It would store "these blocks have no such log", which is false after a node has omitted one, and decides whether a deposit is sent again. |

## Attempts that found nothing

By reading:

- A second successor relay for one factory, a successor that starts from another root, and making its constructor's `try` run out of gas.
- Portals that migrate back, or twice before a repair.
- A withdrawal paid twice: `finalizedWithdrawals` is the portal's storage, and no migration or reattachment touches it.
- A transient error of the finalized read, which makes all but 256 games count as final. It hides a game only in a deeper reorganization.
- Games of other types that make `findLatestGames` run out of gas. Each costs about 40 small pages, and hides nothing.

By running:

- 869c424 deployed a devnet and settled three epochs. This version resumed it, and `l1 status`, `audit`, `l1 deploy`, `l1 pause`,
  `l1 unpause`, `l1 deposit` and `l1 finalize` succeeded. The code of `RootRelay`, `BondVault` and `ArbiterGame` is unchanged.
- 35 reproductions of earlier L1 and monitor bugs ran before and after the fixes. Each time 34 passed, and the known issue KJ59 did not.
- `chaos --l1` passed with the seeds 731901 and 731902, on three cores. A first run of the second was ended during its faults by the
  timeout of the command that had started it, and has no result.

## Left

- `status` and the monitors do not report an unretired game. Only the three commands do.
- A node that lies about `eth_call` with correct block hashes can still fill a checkpoint, as it can deceive the command directly.
- A held withdrawal, or one finalized over two weeks after its proof matured, still has only the 20 s search from the head.
