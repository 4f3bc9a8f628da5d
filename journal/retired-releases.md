# Retiring the programs of the first three releases

## Problem

Fourteen tests built release 1, 2 or 3, and the product kept code that only let those programs run beside today's. The largest part
removed a lost voter under rule version 2: the governors' action needed version 3, and that version waited for the lost voter.
No test ran the real binary of release 4 (869c424), which is the one that deployments will upgrade from.

## What may run beside this version

| option | verdict |
|---|---|
| Only document the limit | A mix would half work, and nothing would test it. |
| Refuse an old peer with `unsupported_rule_version`, as for a rule that it lacks | That reason ends the peer's process. One host that was upgraded by mistake would stop the two others. |
| **Refuse it with `recovering`** | Chosen. The old majority continues, and the upgraded replica stays out of service and says why. |

Since no replica without version 4 can take part, a leader raises versions 2 and 3 to 4 without waiting for an absent member. A lost
voter is then replaced like any other. That deleted both `lost_voters.go`, the approval inside a removal request, and the drafts for
version 2. Version 1 still waits for every member: its first governors need them all, and a removal needs no approval there. Raising it
early would have left a cluster with a lost voter unable ever to remove it.

With real binaries of releases 2 and 3, we upgraded one replica of three, and moved it back. The two others kept serving, and the
third rejoined. **The first version logged nothing**, although its unit test passed: the error reached only the old peer, which had
already logged that peer as unreachable. The refusing replica now logs it, and reports it in its status.

Only replicas detect a mix. Rollup nodes, executors and agents report no version to each other.

Kept, because they serve stored data: the bridge's and the rollup's migrations, the trusted history, `init --upgrade` of older files,
the relay of release 2 and its replacement, and every rule version of the state machine, because logs are replayed. The review had
expected to delete the last three. `init --upgrade` no longer trusts unsigned deposits without `--deposit-total`, because that exception
needed release 2 to be the only program that had ever run.

## Stored deployments

`e2e/testdata/deployments` has seven archives of 48 to 200 KB, and its README has the method. The old binaries ran three hosts under an
attack and were killed, so each log needs a replay. We chose whole deployments over one directory for each service, because the earlier
upgrade bugs lay between the services. The costs are fixed ports, certificates that expire in 2037, and markers that the test must renew.
So no test starts a replica on the very inode that release 1, 2 or 3 wrote. `datadir`'s unit tests cover the older markers.

| removed test | replacement |
|---|---|
| `TestRollingUpgradeFromTheSecondRelease`, `...ThirdRelease` | `TestRollingUpgrade` has the same steps from release 4, without the joint restart of the rollup nodes. `TestStoredDeploymentOfArbiter2...` and `...3...` have the data. `TestStoredDepositsWithoutASignatureNeedConfirmation` has the deposits |
| `TestFirstTrustedHistoryAfterTheThirdReleaseNeedsTheDepositTotal` | The same test of deposits: the total is now always needed |
| `TestServicesOfTheThirdRelease...`, `TestProversAndExecutorsOfTheSecondRelease...`, `TestSecondReleaseCanBeMeasured` | The same tests with release 4 |
| `TestUpgradeWritesEverySettingOfANewDeployment` from release 2 | It starts from release 4, and the stored deployment of release 2 gets the same comparison |
| `TestL1DeploymentOfTheSecondReleaseUpgradesUnderLoad` | `TestRollingUpgradeWithL1DuringDisputes` from release 4, and `TestStoredContractsOfArbiter2GetANewRelayUnderLoad` |
| `TestDataOfTheFirstReleaseOpensInEveryService` | `TestStoredDataOfArbiter1OpensInEveryService`, which also compares each list with the old answers |
| `TestBridgeOfTheFirstReleaseMigratesAndIsImported`, `TestRollupNodeOfTheFirstReleaseGainsFollowers`, `TestUpgradeNamesWhatADeploymentOfTheFirstReleaseLacks` | `TestStoredDeploymentOfArbiter1GainsFollowersAndABridge`. The [review](payer-review.md) restored the claims to the new bridge alone |
| `TestRollupGroupOfTheSecondReleaseKeepsItsChain` | In the archives of releases 2 and 3, one node has missed a withdrawal, which must be paid once. A node is then killed |
| `TestClusterThatTheSecondReleaseRestoredUpgradesAllAtOnce` | `TestStoredDeploymentThatArbiter2RestoredUpgradesAllAtOnce`. It audits the upgraded cluster in place of the old one |
| `TestServerOfAnEarlierReleaseIsUsedWithoutTheToken` | Its subject is gone. The test of a proxy's error still shows that no response reveals the token |
| `TestRevocationMustKeepTheFallbackWindowUnderVersion2`, `TestDraftRefusesToEndTheFallbackWindowUnderVersion2`, and the expected failure KJ43 | `TestDraftRefusesRuleVersion2` and `TestRevocationIsRefusedUnderRuleVersion2` |
| `TestSeparateChangeKeepsTheFallbackWindowUnderVersion2`, and the version 2 cases of three other drafts | The same drafts under the latest rules |
| The three tests of voters that are lost under version 2 | They keep their names, and use the ordinary removal |

`TestStoredBackupsOfEveryVersionRestore` is new. No test runs `init --upgrade` against running replicas of release 2 or 3, because the
changelog stops them first.

A wrong guess: the refusal of revocations under version 2 first applied to every replica, and broke an audit test that builds such a
history. It now applies only to a replica that is configured to leave that version, as every real one is.

`arbiter-bench chaos --upgrade-from` with release 4 and seed 1 ran twice on four cores. **The first run had 13 violations.** It shared
those cores with five reproductions, and reported 48 s of starvation. A bridge missed its recovery limit after a slow-disk election, with
621 of 622 releases, and four epochs missed the delay bound. We kept no logs of its processes, so starvation is a guess. The second run,
on later code and with 0.2 s of starvation, had none.

With the race detector, both rolling upgrades **exceeded 200 s when they ran at once on the same four cores**: one waited for the last
host's readiness, and the other for a root. Alone on those cores they took 75 s and 56 s, and together without the detector 33 s and 46 s.
The old binary has no detector, so it accepts more load than the upgraded replicas can apply. We did not confirm that as the cause.
`scripts/test` gives each of them eight cores.

## The count of lines

The goal was 3,000 more lines removed than added. **It is missed: the restructuring added about 2,200 lines.** Each row is
`git show -w -M --numstat`, with tests, and without Markdown, generated code and archives.

| commit | subject | added | removed |
|---|---|---|---|
| 1ec07103, f9c32212 | one type of state file | 751 | 319 |
| 70d563ac | one quorum reader | 703 | 393 |
| 9597d255 | simulated time | 1,002 | 220 |
| cf2eafbb | concurrent CI | 591 | 67 |
| b04d2e79, 6a974efb | renames | 612 | 601 |
| 7603aefc, 123e317b, 5da80bc5 | retired releases | 852 | 857 |
| bf616d43 | logic out of `cmd/` | 786 | 607 |
| 22b58ca6 | copied helpers | 58 | 89 |
| | total | 5,355 | 3,153 |

Outside the tests, 7603aefc removed 339 lines and added 96. The stored deployments' tests and generator used up that gain. Moving logic
costs a package clause, imports and an exported signature for each piece.

We searched for more in three ways. `deadcode -test ./...` finds nothing. Without `-test`, it finds two functions outside the public
and test packages, both of which tests use. The first 120 pairs of `duplicates` are generated code, imports or equal shapes, except for a
few of under 15 lines. A comparison of all functions by 5-grams of tokens found one family, the readers of metrics in tests, and one copied
loop. Its other pairs are mostly tests that share a few lines of set-up. So 3,000 lines could come only from removing features or checks.

A later pass moved the vault's commands, the portal's pause and signers, the drafts and submissions of governance, `status` and `join` out of
`cmd/arbiter`, which keeps flags, prompts, tables and the building of requests from flags. It searched again. `deadcode -test` and `unused` found
nothing. A search for names that occur once found one more function that only tests call. A comparison by 3-grams of tokens found one
copied scan of a database, one copied TLS wrapper, and nine copies of a test's certificate.

| subject | added | removed |
|---|---|---|
| logic out of `cmd/` | 719 | 531 |
| [one rule for the holds](automatic-payment.md) | 97 | 44 |
| copies | 110 | 146 |
| "version" for the software, and "release" for a payment | 51 | 51 |
| total | 977 | 772 |

So the restructuring has added about 2,400 lines in all.

## The earlier reproductions

We ran all 158 cases on 123e317b, five at a time on four cores of a shared machine. 36 first failed in their set-up, 31 of them because we
had not installed geth, nginx and promtool.

| cases | result |
|---|---|
| 145 | pass unchanged |
| 4 `withdrawals_*` | expect a claim to pay, and automatic payment comes first. They pass with `wait_for_claims = true` |
| 2 `restore_*` from release 2 | pass once their upgrade has `--deposit-total` |
| `operations_certificate_list_order_is_random` | passes once it skips the workers' certificate |
| `connectors_status_ignores_mature_proof` | **found a regression**: `l1 finalize` printed `waiting: "the withdrawal is already proven"`, because an error from `MarkPermanent` did not match its cause. Fixed |
| `connectors_bridge_and_portal_both_pay` | can't be set up, because `l1 deploy` now refuses a deployment with a custodian |
| `tournament_rejected_withdrawal_takes_effect_later` | reports its bug, but the first answer is now `outcome_unknown`, which is no rejection |
| `KJ6`, `undone_elimination`, `rollup_outage_pauses_portal` | known issues, as before |
