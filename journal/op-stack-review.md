# The current OP Stack and external keys, requirement by requirement

A model that had written none of [l1-scans.md](l1-scans.md), [portal-pause.md](portal-pause.md),
[factory-migration.md](factory-migration.md) and [external-signers.md](external-signers.md) checked them on four cores of a shared machine.
"Processes" means real `arbiter` processes and geth. "geth" means the product's packages in the test's process, against a real geth.

## Two new tests of whole deployments

`TestOpStackPaysWithExternalKeysThroughADisputeAndItsChainsUpgrades`, called **the upgrade test** below, follows docs/runbooks/op-stack.md with
`init --hosts` on three loopback addresses and three op-geth nodes. Every key is in SoftHSM or in one of two local-kms servers, of which one
takes 50 ms. No file of the deployment is a keystore or a password, before or after. An outsider's wrong claim of epoch 1 is eliminated,
and L1 gets the right root. Before each of a new lockbox, a migration and a detach, the finalizer has proven a withdrawal that the portal
can't pay yet, and it pays that one afterwards. No service restarts. It takes 94 to 97 s with the race detector.

`TestExternalKeyOfEachRoleIsRotated`, **the rotation test**, replaces the external key of a voter, the sequencer, two executors, a prover,
the proposer, a monitor, a relayer, the finalizer, a governor and the guardian. Their old KMS then hangs, and another host is lost. A withdrawal
is still paid, and the new guardian's pause reaches the portal. It took 81 and 86 s, and 113 to 135 s while the machine had a load
average above 100. One such run was cut off at its last governance action by the timeout of a batch of runs.

Neither found a defect in the product. Both first failed by their own errors: one started a withdrawal before any replica ran, and the other
kept the default withdrawal delay, and waited nine minutes for it.

## Where each requirement is met

| Requirement | Evidence | On |
|---|---|---|
| A pause counts only once `paused()` is true; a monitor is ready only if its simulation has that effect | `TestL1PaysWithdrawalsThroughALockboxChangeAndAFactoryMigration` | processes |
| A scan checks the newest item first, and waits out a quota | `TestL1AuditAndUnpauseWaitOutARequestQuota`, and the original reproduction below | processes |
| It keeps its progress, and stops at the contract's creation | `internal/l1/scan_test.go`, `game_watcher_test.go` | geth |
| Ten years of roots | Only the measurement with 88,000 games in l1-scans.md. It was not repeated, and no command has run against that many as a process | geth |
| A root within two blocks among 4,800 equal tips | `TestRootOutbidsABacklogOfTransactionsWithItsOwnTip` | geth |
| Monitors pause as deputies | the upgrade test, with keys in KMS | processes |
| `status` and `audit` notice a new factory or game type, and one command repairs it | the upgrade test | processes |
| They notice a new lockbox | It is a problem only with an old `PortalGuardian` or without the ETH. Otherwise `l1 status` only shows it, and nothing needs repair | processes |
| Runbooks to detach, attach again and leave, with the anchor | the upgrade test; `TestChainLeavesForGoodAndTheAgentsGetTheirBondsBack`, which now sets the anchor | processes |
| Held withdrawals, lockbox funding, custom gas tokens, both delays, error names | the last two tests of `internal/l1/successor_test.go` | geth |
| Comparison with super-root games | `TestL1ComparesStockGamesWhileDetachedAndPaysAfterReattaching` | processes |
| No seal of an empty L1 hash | `TestNodeWithoutAFinalizedL1BlockCastsNoVoteForASeal` | a mock node |
| No artificial proof cost | `TestOpStackOperatorTakesOverARunningChain` | processes |
| Any key in a token or in KMS, from `init`; rotation | both new tests | processes |
| No code reads a private key through the interface | `PrivateKey()` has three callers outside the tests: the writer of a new keystore, and two traffic generators of the devnet | reading |
| A slow or dead signer affects only its service, and never Raft | `TestExternalKeysSettleADisputeToL1AndSurviveASignerOutage`, now also with a signer that takes 2 s | processes |
| A signer's outage leaves a monitor's pause | the upgrade test: one KMS hangs, and the other monitor pauses | processes |
| A fence for a remote key | `internal/node/config_test.go`, `replica/fence_test.go`; once with a restore in the [earlier review](signers-and-state-files-review.md) | one process |
| 150 ms for a quiet epoch, 2 s for 200 roots | 114 ms and 0.4 to 0.5 s: [external-signers.md](external-signers.md#requesting-a-roots-signature-during-its-window) | processes |

## What was missing

| Gap | Change |
|---|---|
| With a guardian Safe, `audit --strict` passed while a replaced monitor's key, perhaps a stolen one, could still pause every chain of the SuperchainConfig, and while the new monitor could not. The steps of `init` did not mention the modules | `audit` lists both, and `init` prints the step |
| Only a sentence of the manual kept all monitors' keys out of one KMS | `init` refuses one region for several monitors. Whether two hosts' tokens are one HSM can't be read from their URLs |
| A quiet epoch was 164 ms late | one signature is no longer in sequence |
| A repeated deposit needed the log of every earlier equal deposit | The upper 32 bits of its ID are the vault's finalized count. A wholly random ID of the fourth release is ignored if it states more deposits than exist, so with N deposits one in 2^32 / N is misread |
| A payment long after its proof was found only by reading all logs | With old state, about 14 calls bisect `finalizedWithdrawals` first. A long hold still needs the search from the head, because its release can be anywhere |

Signing a deputy's pause in advance, so that it survives the signer, was rejected. The transaction needs a signature too, and whoever reads
the stored one can pause the chain.

## The test doubles against their originals

Single files were read in public copies: `OptimismPortal2` 5.11.0 of a fork, `AnchorStateRegistry` 3.3.0 and `DeputyPauseModule` 2.1.0
in all the functions that the arbiter calls, and excerpts of `SuperchainConfig`, `ETHLockbox` and Safe's `FallbackManager`. Portal 7.13 was
not read.

| Double | It lacked | Now |
|---|---|---|
| `LockboxPortal` | the target's minimum gas, unsafe targets, the reentrancy guard, the game's status, the proof's timestamp at finalization, the blacklist, and the refusal of value with a custom gas token | added |
| | A hook takes the held ETH, and a release reverts if its call fails. Anyone can delete the proof of a blacklisted game | still absent |
| `GameRegistry` | the game's status and resolution time, the blacklist and the anchor | added |
| | A pause makes every game improper | absent; the portal checks the pause first |
| `GuardianSafe` | A Safe without a fallback handler answers an unknown call with success and no data, where the double reverted | added |
| `DeputyPause` | the final check that the identifier is paused. The constructor takes the consent, so a module can't be at a CREATE2 address | the manual says which address to compute |
| `Lockbox` | its own check of the pause | absent; the portal checks it first |
| `ExpiringPause` | nothing in `pause`, `extend` and `unpause` | |

No test failed against the stricter doubles. `StockGame` and `RelayingMessenger` were not compared again.

## Runs after the changes

- The original reproductions of the monitor behind a quota and of the deposit on a node with expired history pass. The monitor paused the
  portal 1 s after wrong game 250. That script's proxy fails on the simulation's request, so the pause was sent without one.
- `chaos --l1 --seed 370101` passed, with 31 crashes of the finalizers and 140 automatic payments.
