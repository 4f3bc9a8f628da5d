# Review of the payers

A second model attacked the [single payer](single-payer.md), the [certified statements](certified-statements.md), the
[early signature of a root](external-signers.md#requesting-a-roots-signature-during-its-window), the
[finalizer's limit](finalizer-limits.md) and the [removed tests](retired-releases.md). The figures are single runs on six cores of a
shared machine.

## A flood of statements

`BenchmarkStatementFlood` runs three voters as processes, each with a KMS that makes one signature at a time in 50 ms. 450 anonymous
connections request true statements with new nonces, and an anonymous payer reads the bridge state eight times.

| | before | after |
|---|---|---|
| the payer's reads that failed | 8 of 8 | 0 |
| its slowest read | the timeout of 5 s | 193 ms |
| a voter's paid requests a second, of all kinds | 19.7 | 6.2 |
| the slowest certificate of an undisputed root | 1 ms | 1 ms |

So `StreamPayments` and a bridge without a key stood still during the flood. The undisputed roots were on time only because they are signed
during their window. In simulated time, a root without that waited 249 ms, and now at most 125 ms.

Two more ways needed no KMS. The caller names the signers, so it could name a voter that is cut off, and each request then held one of the
public's two workers for 3 s. The relayers' payout certificates use those workers. And a count of 0 made each voter read a whole page at no charge.

| option | verdict |
|---|---|
| A lower quota | It protects the roots, and stalls the payers sooner |
| A quota for each class of client | It protects bridges with a key, but no anonymous payer |
| No nonce, and a cache | A flood varies `first` and `count`, and old certificates could be repeated |
| The collecting replica forms batches | The signers' load grows with the number of replicas, and one false statement fails a whole batch |
| **Each voter signs the Merkle root of its waiting statements, at most five times a second** | Chosen. No number of callers changes the load. A key in memory still signs each statement |

A collection now has its own queue, and runs outside of the workers. Only a payer's statement may have a path: otherwise one voter could
spoil a certificate for L1. The cost is that one payer reads at most five pages a second from voters with a KMS, down from twenty.

**Wrong guess.** The first run of the benchmark showed no harm. Its statement was false, because the list had a deposit, so no voter signed.

Left: the vault's payout certificates still have a quota of 20 requests a second, which an anonymous client can use up if there are more
payout counts than the key's cache holds. `TestRequestsForOldPayoutCountsDoNotDelayANewOne` later showed it in simulated time: behind 40
such requests, a new count waits for over a second. An exemption for the latest count would not cover a relayer that is more than one batch
behind, and refusing old counts would change the API, so it remains the known issue vault-quota.

## Other attempts on statements

| attempt | how | result |
|---|---|---|
| Repeat a certificate after a pause or a restore | existing test | The nonce differs |
| Use a statement as a root, a transition or a payout certificate | reading, and the comparison with generic EIP-712 | Each has its own type hash, and so has a batch |
| Pass an inner node of a batch as a statement | reading | Its input has 64 bytes, and a digest's 66 |
| Change a release's target, flag or proof, and keep its content hash | reading | The packed encoding omits a field only under a flag that it also covers |
| Resume with a voter lost, and again after its replacement | `TestPauseEndsBeforeAndAfterTheReplacementOfALostVoter` | Each bridge paid once |
| Report rule version 4 to get a vote in place of a certificate | reading | It works only with a genesis below version 5 and a majority of the URLs, which is replica-names |

We added no run of a resume after a restore, nor of mixed versions beyond `TestRollingUpgrade`.

## One payer

| attempt | result |
|---|---|
| A successor of a custodian with a portal, on several hosts | **Found.** `init` looked for `network.toml` one directory above the rollup node's, where only a single host has it. So it refused the vault, advised omitting it, and accepted the custodian, whose bridges would pay everything again after `import --none`. It now searches upwards, and refuses if it finds none |
| `--anchor-block` without `--chain-config`, with `[chain]` copied by hand | **Found.** Nothing compared the payers. The flag is now required |
| No anchor at all, with the old rollup data | By reading, the new user's key changes block 0, and the node refuses the data |
| A custodian's trial from 869c424, attached after the upgrade | By reading, a trial registers no relay, so `l1 deploy` refuses |
| A custodian with a portal from the real 869c424, upgraded host by host | Its transitions continue, it lists no release, and a new voter inherits `portal`. That is now a test |
| The same, with the second release's relay replaced | By reading, the replacement reports the old relay's epoch, so the voters go on signing |
| Both recovery runbooks | Their tests pass. The manual gave the path of `--chain-config` only for a single host |

A custodian that 869c424 has attached, but whose portal has no root at the upgrade, pays nothing until it has a successor with a vault.
`import --none`, `--from-file` and `l1 deploy --portal` remain the operator's statements.

## The early signature of a root

**It may stay.** The caller discards it. The key's cache returns it only for the same digest, and only `signEpochs` asks for a root's
digest, after the resolution and the root check. `TestSignatureThatIsRequestedDuringTheWindowIsServedToNobody` asks for it as a peer, also
behind a confirmed epoch that skips the wait. It is requested only if the voter's node has computed that root from the confirmed one, which is
the root check's own condition. So a copy that leaked would be for a correct root, and at worst for a claim that later loses or is orphaned.

The earlier objection is true in one respect: the signature exists in the KMS's response and in memory. Whoever reads either can also call the
signer. A flood could evict it from the cache, which costs one signature's time.

## The finalizer's limit

With a backlog and a reorganization, 23 hours cost 1.76 times `daily_fee_limit`.

| option | verdict |
|---|---|
| Rename the key | An operator still has to double it to know the bound |
| A sliding window of 24 hours | After the loss of the record, it must either stop for a day or exceed the limit |
| **A bucket of half the limit, which refills in a day** | Chosen. The bound of 24 hours is the limit, also after any loss. A steady load gets half of it |

The fees are still measured by the balance, so a deposit hides those since the last reading: one block's while the finalizer runs, and more
after an outdated copy of its record. The manual says so. finalizer-load and old-withdrawal-result now have expected-failure tests.

## Removed tests

We matched each removed test's name with a rename or a replacement, and read the larger changes outside the dashboard. Two had lost assertions, which are back:
the claims to a new bridge alone before and after the import, and the audit's report of a restored root without checkpoints. The others were
renamed, have an equal replacement, or lost their subject.
