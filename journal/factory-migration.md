# Continuing the roots after the portal migrates

## Problem

`migrateToSharedDisputeGame` gives a portal another registry, and so another factory. The relay's factory is immutable, and the vault is
bound to the relay. In a trial, roots kept going to the old factory, withdrawals showed `relayed` and could not be proved, and `l1 deploy`
printed a call to the old factory. The monitors also kept watching that factory, so they would have missed any game in the new one.

Tests with doubles reproduced this before the fix, and a second case: a new registry with the same factory refuses every game, because
a game names its registry, and `status` showed no problem.

## The contract

| option | result |
|---|---|
| a relay that reads the portal's factory at every call | It helps no deployed relay, so a successor is needed anyway. |
| a new `RootRelay` that posts every root again | 850,000 gas an epoch: 7.4 billion for a year of hourly epochs. It could also accept another fork than the one that the portal has paid against. |
| a successor whose constructor takes the last epoch and root | Its address changes whenever the old relay advances, so a repeated `l1 deploy` is not idempotent. The deployer also chooses the root. |
| a successor that reads the old factory's latest game | `findLatestGames` costs gas for every later stock game, and the old factory's owner can forge the result. |
| a successor that asks the old relay | Chosen. |

A deployed relay keeps its last root private. But it checks a transition's parent before its certificate, so a static call with an
unsigned child fails with `InvalidCertificate` for exactly that root.

The first design let the successor start with the epoch after the predecessor's last. The predecessor still works in the old factory,
so anyone who posted each new root there first would have kept the successor from ever starting, for 850,000 gas an epoch. The successor now
starts by repeating the last root. An attacker can invalidate that transaction only once for each newly certified root. Withdrawals also
resume without waiting for an epoch.

Gas, from one run: 854,230 for a root before the migration, 1,064,894 for the repeated root, and 859,025 for the next.

## Finding the successor

The portal's current factory names it only after the repair. After a second migration, nothing on L1 would name the factory in
between, and a log search needs unexpired history. So the successor's constructor takes nothing but its predecessor and constants, and
refuses to run before a migration. Its CREATE2 address then follows from the predecessor's, and clients walk that list. The price is that its code
can never change, which a test pins, as for the vault.

`Contracts.Factory` is now always the portal's factory, because that decides what is paid. `restore` reads every factory of the list.

## Reattaching

`l1 deploy` refused a portal that had left the deployment, so that an old deployment's operator can't take it back by accident. An
upgrade needs exactly that step. Allowing it whenever the respected type is a stock one was rejected: after an upgrade has detached a
successor deployment, its predecessor would qualify too. Hence `--reattach`, which still refuses to displace another arbiter deployment.

The first attachment selects the game type and then retires the older games. A reattachment at first reversed that order, because the game is still
registered, and the relayers deliver their whole backlog as soon as the type is selected. That was [unsafe](l1-safety-review.md).

## Failed runs

- A current portal refuses a proof in its game's block, and geth estimates gas with the latest block's timestamp. `l1 finalize` would have
  failed whenever it was fast enough. Only the double showed that. The first fix simulated the proof and ignored other errors, which
  broke the test of a reorganization: the head was read after the game had gone. It now compares timestamps.
- `gofmt` over the package removed a blank line from the generated bindings, which failed `npm run check` for one commit.

## Limits

- A deployment with a custodian has no vault that names its first relay. If that relay's address can't be recomputed, because the signers
  have changed, the repair falls back to a new `RootRelay`.
- If a portal returns to an earlier factory, the relay of that factory resumes, and posts the epochs in between again. It does not check
  them against the successor's.
- The anchor is unchanged: see "Leave for good" in docs/runbooks/op-stack.md. That procedure has not run.
