# Settling to L1

## Problem

The bridge was a table in a Go process, and a bond existed only if the custodian typed it. Roots had to reach the
unmodified OP Stack portal for at most 250,000 gas, and bonds had to need nobody's permission.

## The vault's address

The genesis names the vault, and the vault verifies signatures that include the genesis hash.

| option | problem |
|---|---|
| deploy the vault before `init` | `init` would need an L1 and ETH |
| derive the address from a new key's nonce 0 | one stray or reverted transaction makes the genesis useless |
| **CREATE2, and a one-time `initialize(relay)`** | the address depends on the bytecode, so `init` and `l1 deploy` need the same vault code |

Once every contract came from CREATE2, the deployment needed no state file: each step reads whether it is done. The
exception is the portal's funding, which a second run would repeat while the first is pending. So a run first waits until its key has no pending transaction.

## Gas per root

| signer check | 3 replicas | 5 | 7 | adding a signer |
|---|---|---|---|---|
| recover all signatures, then scan the stored list | 230,786 | 242,367 | not run | 92,942 |
| **a mapping from address to bit; stop at the majority** | 224,103 | 231,395 | 238,687 | 127,771 |

A factory's first game costs 17,100 more, which is over the limit with 7 replicas (255,787). A prototype with a factory of its own needed
160,000, but existing chains have the stock one. The game could avoid its one storage write (22,100) by reading its
timestamp from the factory. That was not built: every proof and finalization would pay for the extra calls, and there are many per root.

### Under the Amsterdam rules

State now costs 1,530 gas a byte, and a root took 949,485. Whatever the game does, the stock factory creates:

| state | bytes | gas |
|---|---|---|
| the clone's account | 120 | 183,600 |
| its code, with 32 bytes of extra data, which wallets read as the block number | 216 | 330,480 |
| the factory's two slots | 128 | 195,840 |

`TestGasPerRoot` adds execution by measurement: an account calls `create` directly, for a game without code. That floor is 791,562.

| where the game keeps its creation time | gas per root, 3 replicas | |
|---|---|---|
| a storage slot | 949,485 | 20% above the floor |
| nowhere: it asks the factory | not built | every proof and finalization would pay for the calls |
| **four more bytes of extra data** | 845,774 | 6.8% above; 8.7% with 7 replicas. Reading it needs no storage access |

The old relay sends no time, and after a portal upgrade it needs a new game, so the game accepts both lengths and stores the
time only if it is absent. The vault's code had to stay as it was, because each genesis fixes its address.

A withdrawal's gas limit of 100,000 no longer covers two new slots, and anyone could finalize it unpaid. The guess that a
new account as the target has the same problem was wrong: the portal's own frame pays for the account, so too little
gas reverts the whole call. `TestWithdrawalWithTheSafeGasLimitIsPaidWhoeverFinalizesIt` shows both.

## One game type per deployment

The factory refuses a second game with the same type, root and extra data. A deployment that continues after a wrong root
can resolve a root that its predecessor also had, and its relay would then be stuck for good. Adding the claim ID to the extra data
costs 6,400 gas a root for the clone's code. Deriving the type from the genesis hash is free, and hides the old games from viem.

A clone's arguments are at the end of the calldata, and anyone chooses the extra data. Without a check of the calldata's
length, a caller could append arguments that name the relay as creator. A test makes that attempt.

## No logs, no directory

Deposits are in the vault's storage: 83,493 gas, against 54,000 for the prototype. In return a replica
reads them with one `eth_call` at the `finalized` tag. There is no cursor, no range limit, and no node that answers an
unindexed range with an empty list. Replicas attest only the last chain hash, so the proposer recomputes the chain. Otherwise
one faulty node could attach the right hash to other deposits.

The relayer derives its calls from the contracts' state in each block, and tracks no receipts. A crash, a reorganization and
a second relayer are then one case. Fees rise per block, not per second, so a lagging node can't raise them. The first
version also cancelled a nonce for which no node had ever accepted a transaction, which a test of the fee limit found.

Anyone can make a relayer spend about as much gas on a payout as the deposit cost them. `root_reserve` keeps that from stopping roots.

## Restore

The payout chain makes each payout happen once, but a cluster that forgets one can never pay again. Two additions close that.

- Payouts on L1 carry their kind and source, and `restore` rebuilds the ledger from them. L1 does not record their order
  relative to the deposits, but each payout is a known share of a balance, which determines the deposits before it. The first version kept
  all deposits of the bridge's record. A property test failed at its second seed, because the bridge saves deposits ahead of payouts.
- Certificates are public, so one of the lost cluster could arrive after the restore. `restore` therefore demands new keys,
  finalized on L1. Signing the signer version into each certificate would allow the same keys, but needs the same manual transaction.

## What a second model's review found

- The monitor compared only the arbiter with the rollup. A root that stolen keys posted straight to the relay would have been paid
  with no alert. The monitor, `audit` and `l1 unpause` now read every game. A forged root can name a block that doesn't exist yet,
  so a root that stays unverifiable also pauses the portal.
- `creditPayouts` noticed a stale call only after writing every credit, so one front-run payout cost a relayer a whole batch's gas.
  The call now names its first payout.

## The devnet's geth

`geth --dev` enables Amsterdam, finalizes every 32 blocks and can't reorganize. The devnet instead drives an ordinary geth
with `testing_commitBlockV1` and forkchoice updates, as the tests do. Timestamps start at 0, so the 20 deployment blocks
need not take a second each. The devnet is ready 5 s after it starts geth.

A killed geth must not lose a credited deposit. Archive mode seemed enough, but with Pebble, which geth doesn't sync, a test
with three kills lost a block in 9 of 30 runs. With LevelDB it did in 0 of 40.

The first version built geth from a module in `tools/`, which a released binary doesn't have. The module's two files are now embedded.
