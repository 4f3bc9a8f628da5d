# Review of the L1 contracts and their clients

This is a model's review, made independently of the code's author. It is not a professional audit, and it used no
fuzzer or formal tool.

## Scope

The review read `contracts/src`, `internal/l1`, `internal/relayer`, `internal/node/vault`, the signer history in
`internal/node/replica`, the vault's part of `restore`, the `arbiter l1` commands and `docs/concepts/l1.md`.

Their assumptions were compared with the sources of portal 3.10.0, factory 1.0.0, `Proxy`, `SuperchainConfig`,
OpenZeppelin's `ECDSA` and `Address`, and viem's game and status actions. For newer portals, the sources were public copies
of an `AnchorStateRegistry` and of a version 5 portal, not tagged releases. The tests use a mock of those two.

## Result

No way was found to steal from the contracts, or to be paid twice, without a majority's certificate. Only finding 4
needed a change to the Solidity. The serious findings were around the contracts: who can obtain a certificate, who notices
a false one, and whether the recovery procedure works.

All findings are fixed. Each test in the table was seen to fail before its fix, unless the row says otherwise.

| | severity | finding | test |
|---|---|---|---|
| 1 | high | nothing compared the roots on L1 with the rollup | `TestL1RootThatBypassesTheArbiterPausesThePortal`, `TestWrongGameIsFoundWithoutTheFinalizedState` |
| 2 | high | any replica could obtain a certificate for signers of its choice | `TestVotersSignOnlySignerSetsThatOneMemberChangeYields` |
| 3 | high | a successor did not void a wrong root at a newer portal | `TestSuccessorVoidsEarlierGamesAtAPortalWithARegistry` |
| 4 | medium | a stale batch of payouts cost its full gas | `TestFrontRunPayoutBatchRevertsCheaply` |
| 5 | medium | `l1 finalize` never replaced a void proof | `TestWithdrawalIsProvenAgainOnceItsGameIsVoid` |
| 6 | medium | `l1 deploy` could register the game before the portal respected it | `TestGameIsNotRegisteredBeforeThePortalRespectsIt` |
| 7 | medium | deposits of 1 wei could arrive faster than they were credited | `TestDepositsAreProposedWithoutWaitingForACommit`, written after the fix |
| 8 | low | the relayer used more gas per root than the test measured | measured by hand; `TestRootReachesL1WithinTwoBlocks` now checks the calldata |
| 9 | low | a monitor stayed ready on a stalled L1 node, and a repeated `l1 deploy` ignored `--withdrawal-delay` | found by reading; the author added `TestPauserIsNotReadyWithoutFundsOrOnAStalledNode` |

### 1. Roots on L1

The manual said that the portal's delay and pause protect withdrawals from stolen replica keys. But the monitor read only
the arbiter's roots, and a thief would post to `RootRelay` directly. The arbiter stayed correct, the portal stayed open,
and `l1 unpause` succeeded. A lost cluster's wrong root that the backup lacks has the same effect.

The monitor, `audit` and `l1 unpause` now check every game. A root that cannot be verified for half of the delay also
pauses the portal, because a root for a future epoch would pay before the rollup could contradict it. The price is that a
long outage of all of one monitor's rollup nodes pauses withdrawals.

The first fix read no game at all when the L1 node lacked the finalized block's state, which a full node prunes while
finality stalls. Reviewing the fix found that.

### 2. Signer certificates

A voter signed any list that had the next version. In the test, a non-voting replica obtained a certificate that named one
outside key, which would own the relay and the vault. The log had no trace of it. Voters now sign only a list that one
promotion or one removal yields. The leader also drops proposals from non-members, and a stream ends if it names another sender.

### 3. Newer portals

Portal 3.10.0 voids all earlier games when the guardian selects a game type. Newer portals select it in their registry, so
the deployment's call reverted, which is the failure that the test showed first. Sending the call to the registry would have
been worse: a registry keeps trusting every game whose type was respected at its creation, so unpausing would have paid
against the wrong root. The deployment now also retires the earlier games.

### 4. Stale payouts

`creditPayouts` wrote all credits before it checked the certificate. Anyone could credit the first payout of a pending
batch, for about 92,000 gas. A batch of 100 then reverted after 2,763,816 gas, and repeating that would drain a relayer
down to `root_reserve`. With the first payout's number checked at the start, it reverts after 284,090.

### 5 and 6. Void games

Portal 3.10.0 accepts and keeps a proof against a blacklisted or retired game, and refuses it only at finalization.
`l1 finalize` took such a withdrawal for proven and waited until its timeout, in every run. `l1 deploy` could cause such
games itself, when its key owned the factory but was not the guardian.

### 7. Small deposits

Each deposit waited for the commit of the previous one. By calculation, that is about 12 a second with 80 ms between
replicas, while blocks of 60,000,000 gas carry about 60 a second. Every later bond would wait behind them. A replica now
proposes its whole page of 256 at once. The new rate was not measured.

### 8. Gas per root

The test sent a majority's signatures, and the relayer sent all that it had. It now sends a majority's.

| replicas | 3 | 5 | 7 | 9 |
|---|---|---|---|---|
| all signatures | 225,547 | 234,295 | 243,067 | 251,839 |
| a majority's | 224,091 | 231,383 | 238,651 | 246,015 |

## Checked and found sound

| attack | why it fails | evidence |
|---|---|---|
| forged, repeated or malleated signatures | each signer counts once, and OpenZeppelin rejects a high `s` | author's test |
| a replayed root, payout or signer change | the epoch, the payout chain and the version only rise | author's tests |
| another deployment, vault or chain | the domain has the genesis hash, and payouts name the vault and the chain | author's tests |
| occupying a game's UUID, or imitating the clone's arguments | `initialize` reverts before the factory stores the game | author's test |
| front-running the deployment | CREATE2 commits to the owner, and each proxy is initialized in its upgrade. A copy only forces another run | `TestFrontRunningEveryCreationGainsNoRight` |
| a factory bond | roots wait until the owner removes it | `TestFactoryBondDelaysRootsAndLosesNone` |
| a reverting or reentrant payee | crediting calls no payee, and a claim clears the credit first | author's test |
| a payee that burns gas | only the sender of that claim pays, and the relayer never claims | reading |
| forced ETH | the vault's accounting never reads its balance, and `audit` allows a surplus | reading |
| overflow and unbounded loops | arithmetic is checked. Loops cover the caller's own input, the owner's pausers, or at most 32 signers | reading |
| a deposit that the state machine refuses, blocking later ones | only a uint256 overflow is refused, and an eliminated account gets a refund | reading |
| a reorganized deposit, or one false L1 node | a majority must see it finalized, and the proposer recomputes the hash chain | author's test |
| a lost cluster's payout certificate | `restore` requires new signers, finalized on L1 | author's test |

## What the acceptance tests assert

| requirement | assessment |
|---|---|
| a viem withdrawal after a dispute | asserted. The portal's balance is exact, and the user's within 1% because of gas |
| an outsider's whole path | asserted to the wei, with two of three replicas replaced. `TestGuestsNeverDelayOwnProvers` covers the executor's priority |
| reorganized deposits, false certificates, hostile payees | asserted against geth |
| the relayer's faults | each has a test against geth. Only the outage, SIGKILL and two relayers also run as real processes |
| at most 250,000 gas per root | met, except for the first game of a new factory with 7 or more replicas |
| at most two blocks to L1 | asserted, but the test builds a block only once the relayer has sent. It shows the count of blocks, not a time |
| newer portals | the game's getters and a mock only |

## Remaining risks

- The TLS key of an operator, or of any current replica, can add voters and so take the vault. That includes a non-voting
  replica, which faces the public. The vault has no delay and no pause.
- Anyone can finalize a proven withdrawal at an underfunded portal, which destroys it. `l1 finalize` refuses to, and
  `l1 deploy` funds a new portal fully, but nothing watches the balance of an existing one.
- A monitor needs the arbiter to start. If it restarts while the replicas are down, only a guardian can pause the portal.
- The L1 owner chooses the vault's relay once. Clients check that relay's genesis hash but not its code.
- `restore` takes the backup's voters for the old keys. If every voter was replaced after the backup, it does not notice an
  operator who reuses the later keys.
- A deployment with a custodian has no L1 chain ID in its genesis, so nothing checks its services' chain.
