# Independent check of the fifth release

A model that had not written the code did this check. It had 12 cores of a 32-core VM, and other work ran on the others. It found one
product bug that loses a payment, and three gaps in the tests. All four are fixed.

## Fault seeds

Each seed ran once, with its files in memory and its own network namespace. Of 56 seeds, 46 passed. The 10 others exceeded
only a time limit: none lost data or gave a wrong answer. Every run but those with `--l1` or `--faulty-host` has the bridges' automatic payment.
4388e3f6 is a commit of this check before its rebase. It and all later ones have the new check of the hold. `--upgrade-from` had 869c424.

| seeds | flags | commit | cores | result |
|---|---|---|---|---|
| 510001 | `--l1` | d0b2bb1a | 6 for all ten, later 12 | passed |
| 510002, 510003, 510004, 510005, 510006, 510007, 510008, 510009, 510010 | `--l1` | d0b2bb1a | 6 for all ten, later 12 | **failed** |
| 510011 | `--l1` | 4388e3f6 | 2 | passed |
| 510012 | `--l1` | 5515fc56 | 2 | passed |
| 510013, 510014, 510015, 510016, 510017, 510018, 510019, 510020 | `--l1` | fc72d926 | 12 for eight | passed |
| 510021 | `--restores --workers 2` | d0b2bb1a | 6 | passed |
| 510022 | `--slow-members --workers 2` | d0b2bb1a | 6 | passed |
| 510023 | `--restores --slow-members` | d0b2bb1a | 6 | passed |
| 510024, 510029, 510035 | `--faulty-host` | 5515fc56 | 6 | passed |
| 510025, 510028 | `--upgrade-from` | 5515fc56 | 6 | passed |
| 510026 | `--restores --workers 2` | 4388e3f6 | 6 | passed |
| 510027 | `--workers 3` | 4388e3f6 | 6 | passed |
| 510030, 510039 | `--slow-members` | 5515fc56 | 6 | passed |
| 510031, 510034, 510040 | `--restores` | 5515fc56 | 6 | passed |
| 510032, 510038, 510051 | `--workers 2` | 5515fc56 | 6 | passed |
| 510033 | `--restores --slow-members --workers 2` | 5515fc56 | 6 | passed |
| 510036 |  | 5515fc56 | 6 | passed |
| 510037 | `--restores --workers 2` | 5515fc56 | 6 | passed |
| 510041 | `--combined-attack` | d0b2bb1a | 12 | passed |
| 510042 | `--combined-attack --workers 2` | d0b2bb1a | 10 | passed |
| 510043 | `--combined-attack --restores` | d0b2bb1a | 10 | passed |
| 510044 | `--combined-attack` | 4388e3f6 | 10 | **failed** |
| 510045 | `--combined-attack --workers 2` | 4388e3f6 | 10 | passed |
| 510046 | `--combined-attack` | 4388e3f6 | 10 | passed |
| 510047 | `--combined-attack --slow-members` | 4388e3f6 | 10 | passed |
| 510048, 510049 | `--combined-attack` | 5515fc56 | 10 | passed |
| 510050 | `--combined-attack --workers 2` | 5515fc56 | 10 | passed |
| 510052 | `--restores --workers 2` | 8960c397 | 6 | passed |
| 510053 | `--slow-members --workers 3` | 8960c397 | 6 | passed |
| 510054 | `--combined-attack --workers 2` | b1498bb0 | 10 | passed |
| 510055 | `--restores --workers 2` | b1498bb0 | 6 | passed |
| 510056 | `--upgrade-from` | b1498bb0 | 6 | passed |

**510002 to 510010 failed because of our plan.** We started ten L1 seeds within 20 s on six cores, and gave them twelve only after the backlogs.
`/proc/stat` shows under 0.1% idle time on those cores for a minute, in which the backlogs were relayed. The backlog of 200 roots took 5 to 11
blocks, against a limit of 4. In the two seeds whose logs we read, a relayer needed 4 to 6 s for its first batch. 510004 also had two roots a
block late, right after its backlog. Every balance was right. We did not repeat them, and ran 510011 to 510020 instead, with their starts at least 22 s apart.

**510044 exceeded `honest_proposal`** for two epochs, with 274 ms against 250. The seal took 113 ms to commit, the agent 126 ms to send its
proposal, and that 35 ms to commit. It was 3 s after the final `rollup_restart`, while the bridges accepted 250 delayed roots within a second.
The ten cores were 95 to 97% busy, with under 0.5% steal, and the harness's own timer was overdue four times in the 120 ms before the seal. The other
clients' submissions of that time had medians of 46 to 188 ms. So every step lacked CPU, and no one timer explains it. This is the known
violation of the fourth release, whose last three misses also followed that restart. The limit applies as soon as the fault has ended, while its
backlog is still being certified.

Eight starts were refused for their flags before any process ran. Five had our own wrong `--geth`. `scripts/chaos-seeds` passed `--replicas`
to `--faulty-host`, and `--vanguards` to `--upgrade-from`, which is fixed.

## A certified page could hide a payment

The subject was the [batch signature](payer-review.md#a-flood-of-statements) of statements, and the signature of a `ReleaseBatch`. The aim was
a withdrawal that is paid twice, early or never.

**Found: never.** A statement about releases covers their packed encoding, which omits a proof's nodes after the 65th. One stolen host
could use that in three steps:

1. Its bridge key lists a user's withdrawal with a proof that is padded to 65 nodes. The rules accept empty nodes as padding.
2. Its replica tells a payer that the rule version is 4. The payer still required a certificate, because its genesis has version 5, but it
   read the page as JSON.
3. That page has a 66th node. The honest voters certify it, because its packed encoding is theirs. The proof then fails.

`StreamPayments` would move its cursor past that release, and a bridge would record it as unpaid. The arbiter answers `already_released`
to any further claim. `TestReplicaThatReportsAnEarlierRuleVersionCannotExtendACertifiedProof` showed the failing proof in a certified page. The
effects on the two payers are by reading. The same page could carry a false `withdrawalHash` inside the proof's withdrawal.

| option | verdict |
|---|---|
| Refuse padding, or cover the JSON in the statement | Either changes rule version 5 |
| Pack and unpack each certified page | It works, and costs a copy of each page |
| **One rule version selects both the encoding and the need for a certificate** | Chosen. A decoded packed page has nothing that its encoding lacks |

The existing test of a lying replica missed it because its fake served the same items from both methods. The fake now encodes a packed page.

These attempts failed, by reading:

| attempt | why it fails |
|---|---|
| A path that leads another digest to a signed root | A leaf's input has 66 bytes, and an inner node's 64. The root has its own type hash |
| A path on a root's, a transition's or a payout's signature | The collector drops it, and the contracts take none |
| Join a batch after its paths are computed | The batch is closed under the mutex first |
| Count one signer twice, with two paths | The verifier counts addresses |
| Repeat a batch's signature for a later read | The nonce is in each leaf |
| Change another field of a deposit, a payout or the bridge state | The content hashes cover every field but a pause's cause |
| Replace a proof in a signed `ReleaseBatch` | An invalid one rejects that copy and saves nothing. A valid one pays the same target and value |
| Repeat a withdrawal within a batch, across batches or after a restore | The list and each bridge's record are keyed by its hash |
| Submit a captured batch early, or during a pause | Each bridge applies its own hold and the pause to every listed release |

## The promises

We compared the brief, the manual, the list of promises at 9c0ecde, and `docs/promises.md` at 869c424 and today.

| promise | finding | change |
|---|---|---|
| `window` | It read as 1 s for an outage plus 1 s for its election. The code caps both together at 1 s past the last commit, and the checker's rule is that of 869c424. But an election used to take nothing from a window, and all of them now take up to 1 s | The page states the cap for each outage again |
| Hostile workers get no false receipt | The manual promised it and the runs checked it, but the page lacked it | Added |
| Bridges pay without a claim | The same | Added |
| Roots, withdrawals and payouts on L1 | The same | Added |
| Roots and payments stay unique through a restore | The same | Added |
| `hold` | The manual promises that nothing is paid before it ends. The checker looked only at when batches were sent, so **an early claim or credit passed** | The checker and the page now cover both |
| Host and worker faults with L1, and a restore with a vault | **No run had them.** `chaos --l1` fails only L1, the relayers and the finalizers | A new run, below |

No other row of 869c424 is weaker or missing. The brief's four promises have the conditions that they had at 869c424.

Still checked by no fault run: `StreamPayments`, a credit during a pause, a denial, and the sum of the elections' time. Unit and end-to-end
tests cover them.

### Mutations of a real history

The history is that of seed 510026, with workers and a restore. Unchanged, it has no violation. Each mutation was checked alone.

| mutation | reported |
|---|---|
| A receipt has another root | `correct_root` |
| No lying worker delivered a result | `complete_history` |
| An unclaimed withdrawal is paid twice, or never | `released_once` |
| It is credited before the hold, a claim succeeds before it, or a batch is sent a second earlier | `hold` |
| The archive lacks 50 more submissions | `durability` and four others |
| A write from before the last second has another sequence | `durability`, `linearizability` |
| A root that was served in the last second has another claim | `one_root`, `certificate` |
| The restore has one payout less | `durability`, `complete_history` |
| The restore has one release more | `rules`, `linearizability` |
| A summary after the restore is an older one | `linearizability` |

`chaos --l1` records no history. It compares L1's balances with what its users sent, so we read its checks and mutated nothing there.

### Hosts and workers that fail while L1 pays

`TestL1PaysOnceWhileHostsAndWorkersFail` runs three hosts with geth, a portal, a vault, two finalizers, two workers and an archive. Each
fault hits one host and one worker: a kill, a pause, 20 ms of CPU in every 300, a firewall that drops all they send, and a wipe. A new root
must be certified during each. All processes are then killed under load, the voters are restored with new keys, and the five faults repeat.

It records each summary, acknowledgement and payment, and checks eight promises. It then requires that one mutation for each is caught. It
checks no time limit.

| seed | code | reads | submissions | withdrawals | bonds | epochs | eliminations | violations |
|---|---|---|---|---|---|---|---|---|
| 1 | d0b2bb1a with this check's fixes | 6,452 | 108 | 237 | 82 | 44 | 26 | 0 |
| 2 | fc72d926 | 5,291 | 91 | 186 | 72 | 36 | 19 | 0 |
| 3 | b1498bb0 | 5,747 | 96 | 201 | 72 | 37 | 22 | 0 |

The first attempt sent no withdrawal, because the test's client lacked the rollup nodes' certificate authority. We ended it and fixed the test.

The run also showed that `init --replace-signers` prints `--source arbiter.backup` even if the voters wrote an archive. An operator who
followed it would lose everything since that backup. The step now names the archive.

## The upgrade

`TestRollingUpgradeWithL1DuringDisputes` does run the real binary of 869c424, on three hosts with its contracts and under load. But **nothing
kept its dispute open**: a proof costs 10 ms, so the provers could end it before the first process of a host had stopped. The provers now
stay stopped from the wrong claim until the host is upgraded, and the test requires that the claim is still pending. For the last host,
the rule version rises meanwhile. It passed five times with the race detector, in 35 to 42 s, and once with each dispute prolonged by 45 s.

Tests opened the stored data of releases 1 to 3, and restored the backups of all four. The stored data directories of the fourth release's
replicas were opened by none: only the rolling upgrades ran on that release's data, after a clean stop.
`TestStoredDeploymentOfArbiter4UpgradesAllAtOnce` opens them as a kill left them.

## Tests of 869c424 that are gone

50 names are gone. We compared each with the closest new test, and read both unless they differ only in names. For the ten
end-to-end tests of earlier releases, we relied on [retired-releases.md](retired-releases.md) and its [review](payer-review.md#removed-tests).
No check needed restoring. The prefix `Test` is omitted.

| removed | replacement | verdict |
|---|---|---|
| `ConfiguredPeerOutsideTheLogIsAWitness`, `MemberThatHasCalledOnlyAnotherVoterIsAWitness`, `VoterOutsideTheStoredMembershipIsAWitness` | `...IsQueried` | Renamed, on a simulated clock |
| `StartWaitsForADistantWitness`, `VoterThatStartsBeforeItsNetworkWaitsForItsWitnesses`, `WitnessReportsARollbackToARevokedCertificate`, `SealedBlockSurvivesARollbackWithoutAReachableWitness` | The same with `Peer` | Renamed |
| `FollowerThatHasCommittedAnEntryWitnessesTheLeadersCopy`, `VoterRefusesAWithdrawnApprovalWithoutAWitness` | `...DetectsTheLeadersCopy`, `...WithoutAnInformedPeer` | Renamed |
| `ContractsOfRelease2CrossTheAmsterdamFork`, `ReplacementOfTheRelayOfRelease2KeepsItsProofsAndItsVault`, `VaultHasTheCodeOfRelease2`, `ImportRefusesARolledBackRecordOfTheFirstRelease` | The same with `Arbiter2` or `Arbiter1` | Renamed |
| `EarlierReleasesRefuseAMigratedDirectory`, `TwoCopiesOfARecordOfAnEarlierReleaseCountOnce` | The same with `Version` | Renamed |
| `ReleaseBinaryDoesNotLinkTheEtcdClient`, `ReleaseBinaryHasNoFaultInjection`, `SlotThatIsAcquiredAgainBelongsToTheLaneOfItsCall` | `ProductionBinary...`, `...ToThePoolOfItsCall` | Renamed |
| `OnlyAPeerThatAnswersUnreadyIsPingedSooner` | `PingsAreSoonerOnlyWhileAnEndIsUnready` | The same assertions, and one more |
| `AbandonedJobContinuesOnlyBrieflyInAnIdleSlot` | `AbandonedJobContinuesUntilItsTimeout` | It checks both sides of the timeout. It no longer abandons two jobs on one slot |
| `JobsWithASealPreemptThoseBeforeItAndThoseTheirBackups` | `RequiredJobsPreemptOptionalOnesAndThoseTheJobsBeforeTheSeal` | As strict, for today's three classes. Backup jobs are gone |
| `JobsBeforeTheSealPauseBesideAJobWithASealAndKeepTheirWork` | The same | The subject is gone: such a job is interrupted, as the changelog says |
| `OwnProverGetsAJobThatAGuestAbandonedDuringItsDownload` | `OwnProverDoesNotWaitForTheDownloadOfAGuestWithTheSameJob` | Stricter: the guest's download never ends |
| `OneHonestNodeOutweighsAWrongCacheAndAWrongNode`, `WrongCacheIsReplacedBeforeAnyJob` | `WrongNodeDoesNotSpoilTheCache`, `CacheThatATaskRejectsIsObtainedAgain` | As strict: it proves with the honest node stopped |
| `PrefetchRejectsALedgerWithAPartialAccount` | `WrongLedgerIsReplacedFromAnotherNode` | Stricter: two wrong nodes, and also a whole wrong account |
| `PrefetchReturnsToTheFirstNode` | `PrefetchLeavesTheFirstNodeOnlyAfterAFailure` | Renamed |
| `PrefetchWaitsOnlyForANodeThatIsAboutToCatchUp` | none | The subject, `waitForPreferredNode`, is gone |
| `ListsNeedAllAnswersToAgreeWithoutAMajority` | `PayoutOfALoneReplicaIsNotRecorded`, `LostReplicasBlockNoCertifiedPayout` | Stricter: the old test accepted a lone replica's word |
| `PortalIsRefusedWhileABridgeWouldPay` | `PortalGetsNoRootOfADeploymentWhoseBridgesPay` | The poll of the bridges is gone. The refusal no longer depends on them |
| `MonitorPausesAPortalWhoseGuardianIsNoPortalGuardian` | `MonitorReportsThatItCannotPauseForAnotherPlainGuardian` | An expected failure became a plain test |
| `RestoreKeepsARevocationMadeOutsideTheDeploymentDirectory` | `ArchiveKeepsARevocationMadeOutsideTheDeploymentDirectory` | An expected failure became a plain test, for an archive. A restore from a backup still loses it, as the runbook says and as KD34 covers |
| `RevocationFromAnotherProgramKeepsTheFallbackWindow`, `RevocationMustKeepTheFallbackWindowUnderVersion2`, `DraftRefusesToEndTheFallbackWindowUnderVersion2` | `RevocationIsRefusedUnderRuleVersion2`, `DraftRefusesRuleVersion2` | Stricter: every revocation under version 2 is refused |
| `SeparateChangeKeepsTheFallbackWindowUnderVersion2` | `RevocationOfAPendingVanguardKeepsTheFallbackWindow` | The same steps under the latest rules, because drafts for version 2 are gone |
| `ServerOfAnEarlierReleaseIsUsedWithoutTheToken` | none | The subject is gone: those releases can't run beside this one |
| `ProversAndExecutorsOfTheSecondReleaseWorkWithThisOne`, `ServicesOfTheThirdReleaseWorkUnderTheLatestRules`, `SecondReleaseCanBeMeasured` | The same with `PreviousVersion` | The same steps with 869c424 |
| `RollingUpgradeFromTheSecondRelease`, `RollingUpgradeFromTheThirdRelease`, `L1DeploymentOfTheSecondReleaseUpgradesUnderLoad` | `RollingUpgrade`, `RollingUpgradeWithL1DuringDisputes`, `StoredContractsOfArbiter2GetANewRelayUnderLoad` | A rolling upgrade from those releases is gone. The steps run from 869c424 |
| `BridgeOfTheFirstReleaseMigratesAndIsImported`, `ClusterThatTheSecondReleaseRestoredUpgradesAllAtOnce`, `DataOfTheFirstReleaseOpensInEveryService`, `FirstTrustedHistoryAfterTheThirdReleaseNeedsTheDepositTotal`, `RollupGroupOfTheSecondReleaseKeepsItsChain`, `RollupNodeOfTheFirstReleaseGainsFollowers`, `UpgradeNamesWhatADeploymentOfTheFirstReleaseLacks` | The tests named `Stored...` | They open those releases' stored deployments |
