# Review of the promises about one faulty node, key or host

A model that wrote none of the code tried to break each of the three promises. It read first, and ran what looked promising.
Each entry says whether it was run or only read.

## Violations that were fixed

Each has a test. That of the first governors was written with its fix and not run without it. The others failed first.

| Fault | Effect | Fix |
|---|---|---|
| One host's replica misreports the current signers to `governance draft`. | The governors get an intermediate set with only the thief's key, which is a current or retired one and so passed the check against local files. Once they sign, a forged membership would move L1 to it. | 341f1b1 refuses a set of which the outgoing keys and a minority of the target are a majority. The test tries every ordered report of six keys. |
| In a deployment of the first release, it reports a history that starts from its own governors. | Nobody signs action 1, and a draft repeats the list of governors. `apply` took L1's pausers from the same history. | 341f1b1 compares action 1 with `network.toml`, by the rule that voters use. |
| A rollup node has no `sequencer.signers`, which `init --upgrade` did not add. | It took the signers of a snapshot's root from the replica that served it. One host could supply a ledger, and the honest voter would sign the epochs after it. | 0526839 adds the key, and installs no snapshot without it. |
| A non-voting replica reports a false rollback. | All voters became suspect until a restore. | 737edea only logs the report. |
| It answers a ping with `unsupported_rule_version`. | Every voter exited. One rollup node could do the same to the others, by the same code. | 737edea lets that answer end only a process with an empty directory. |
| It sends a heartbeat response with a context of 1 byte, or a read request with a term. | etcd/raft panicked on the leader, or on a follower. | 737edea refuses both. |
| It proposes a huge entry, or a command of rule version 3 under version 2. | The voters accepted them. By reading, an entry near 64 MiB cannot be replicated or read back, and dae5c98 cannot decode the command. | 737edea limits an entry to 8 MiB, and checks the version. |

The tests of the first three show the unsafe draft or installation. The theft that would follow was not run.

### Options

- **False rollbacks.** A voter could wait instead of becoming suspect, but voters that all wait cannot commit the revocation.
  Requiring two reports fails with one non-voting replica, or two stolen keys. Ignoring the report costs one case: a rollback
  that only a non-voting replica has seen is logged and no longer prevented. [KD25](bugs/KD25.md) closed that case.
- **Intermediate sets.** Asking a majority of the replicas does not help, because the run below put a forged membership on all
  of them. Counting the outgoing keys as part of the minority misses a thief who kept last year's key and has a host today.
  The chosen rule needs no true report. Its price is that two voters can no longer be replaced by one action.

## What held on real processes

The layout was that of `init --hosts` on three loopback addresses, without L1, at 0526839. The monitors were paused. One host's
sequencer, executor and vanguard keys resolved a forged root for epoch 8. Its replica was then replaced by a build that signs
everything, edits its own state, and reports a rollback to both honest voters, so that they install that state. Four forgeries
were added one after another. After each, the thief's certificate asked every voter for its signatures.

| Forged snapshot | Result |
|---|---|
| Two releases to the thief: one proven against the forged root, and one without a proof | Both bridges listed two unpaid releases, and paid nothing. |
| The thief as the only voter, with the honest ones and a further key as learners | No honest voter adopted the thief's certificate, or signed the set with that key. |
| Rule version 2 without governors. Epoch 2 with another root under its true ID, epoch 3 with the root and ID of epoch 1, and epoch 4 with another root and ID | The honest voters signed only epochs 1, 6 and 7, all correct, and no set. |
| The thief as the only governor, with its own action that approves its set | Both refused the history. |

Neither honest voter signed epoch 8 at any step.

## What held by reading only

- The digests of roots, signers and payouts have separate EIP-712 types, and a saved root needs the voter's own signature.
- `RootRelay` and `SignerSet` count each signer once, and refuse an old version. The relayer needs no trust.
- A repeated governor's signature counts once, and a cancellation cannot be attached to a combined action.
- A rollup snapshot's block and ledger are bound to the certified root, and copied epochs confirm nothing.
- Truncating and relisting releases pays none twice.
- A restore sets no trusted claim ID, so a forged backup gets no signature.
- Seals and agents need a majority of the rollup nodes. The lying rollup node and the single keys other than a non-voting
  replica's were not run again here: `chaos --faulty-host` has them.

## Fixed after the review

Another model wrote these fixes. A third has read them, and found only what the next section lists.

| Fault | Fix | Test before the fix |
|---|---|---|
| An empty reference bridge in an upgraded deployment paid a listed release without a proof. So did any bridge while the log reported rule version 2. | aba1e89 keeps such a release spent. It credits it only if the bridge verified the claim, or `trusted_release_hash` covers it. | The bridge credited 1 ETH. |
| A non-voting replica's flow control was its own. | f76e56c makes the voter delay its reads, cosignatures and unapplied bytes. | A voter took 9,200 cosignatures in 13 ms, and 800 reads in 10 ms. The limit on bytes has only a unit test, written with it. |
| Cancelling an action left its approval of signers, and `draft` refused to approve the current ones. | 5154eed lets both withdraw the approval. | The approval remained. The test of the draft was written with the fix. |

### Options

- **Releases without a proof.** A configured count would not bind their contents. Believing the list until a bridge first sees
  rule version 3 fails, because the log also reports the version. With the hash alone, bridges no longer credited each
  other's releases under version 2, and the rolling upgrade's test found a balance that stayed too low. A manual step was
  rejected: every bridge can lack some credit, so none has a hash to trust. A bridge now fetches the proofs from the rollup nodes.
- **Flow control.** Dropping an excess proposal would cost an honest client a timeout, so the voter stops reading the stream.
  Limits are per sender, so that a thief does not use up those of the other non-voting replicas. The rates were not measured under load.
- **Cancellation.** Voters follow the signed cancellation, and not the record's status, which a forged state can set.

## Closing the open list

A third model did this. "Before" says what was seen without the fix. Where it says "read", the test came with the fix.

| Fault | Fix | Before |
|---|---|---|
| A forged deposit made the reference bridge credit any payout. | b9d2d45 stores the custodian's signature under rule version 3. The bridge credits payouts only up to the verified deposits, each ID once. | With the check removed, `TestPayoutsNeverExceedTheVerifiedDeposits` fails. |
| The bridge accepted epoch n of one fork and n + 1 of another. | b9d2d45 checks the link with `getCheckpoints`. Bridges record the checkpoints, and a restore serves them again. | With the check removed, `TestCertifiedRootOfAnotherForkIsRefused` fails. |
| A voter on fork Y adopted the certificate of X at n, and then signed Y's root of n + 1 as its child. Claim IDs would have linked the two forks. | b9d2d45 also compares the parent's root with the voter's node. | With the comparison removed, `TestVoterDoesNotAttachItsForkToACertifiedRootOfAnother` fails. |
| `trusted_release_hash` did not cover `imported`. | b9d2d45 removes the key. The trusted history lists whole releases. | read |
| Roots that dae5c98 had restored could not be certified, and three keys had to be set by hand. | `restore` and `init --upgrade` (8303f20) write `trusted-history.json`. `TestClusterThatTheSecondReleaseRestoredUpgradesAllAtOnce` runs it. | read |
| A forged state omitted the withdrawal of an approval. | a28b25d keeps the hash of the verified actions in a local file. | The voter signed the withdrawn set. |
| A non-voting replica's acknowledgements had no limit. | a8c32c9 admits 40,000 a second, and drops heartbeat responses above 100. | A voter took 12,000 in 48 ms. |
| A replaced host kept the priority token. | 8303f20 changes it. | The new files had the old token. |
| One replica's false report of an elimination ended a proposer. | c3690b4 only makes it unready. | An earlier test required the exit. |
| A thief's bridge record could give a restore another fork's root without its checkpoints. | Under rule version 3, `restore` refuses such a root without `--trust-unlinked-roots`. | read |

### Options

- **One file instead of four keys and a table.** A trusted epoch below which links are not checked would have let a bridge mix
  forks there. A limit on the unsigned deposits, or their hash chain, which omits the IDs, would have counted a deposit twice:
  once unsigned, and once with its signature from the old log. So the file lists the items themselves.
- **Who vouches in a restore.** The members come from the source, which may be forged. The restore therefore removes a
  certificate only if `--signer` verifies it, and leaves every other to each voter's own pins.
- **Uncovered payouts wait** instead of halting the bridge, because a deposit during a rolling upgrade has no signature.
- **The link costs a call.** `getCheckpoints` was linearizable, which would have added a round trip between the voters to each
  epoch. It is now local for the last resolved claim. The remaining cost was not measured.
- **Heartbeat responses are dropped, not delayed.** Every linearizable read causes one, so a delay would have queued an honest
  replica's reads behind them.
- **A wrong priority token is now public, not refused.** With 403, a host lacked a majority of the rollup nodes during the
  rolling restart. The price is that a mistyped token goes unnoticed.

### The drill on an existing chain

`TestOpStackHostIsReplacedAndTheClusterRestored` replaces a host with `--rollup-urls`, and then restores with `--no-bridge` while
the nodes refuse epoch 1. The printed `l1 unpause` failed for lack of a rollup URL, and the printed `audit` had none either, so
it compared no root. Both now read the manifest. `apply` fails once by design, with the call that the chain's guardian must make.
By reading, no voter had a root to start from, so the restore now takes the backup's longest prefix that the games on L1 confirm.

### What remains, and why it is within the promise

All of this was read, not run.

- **A rollup node's certificate** is as strong as a voter's in that group, so its thief can stall or fork the chain. It cannot seal,
  propose or sign. Seals and bonds need a majority of the nodes, and payers follow one fork. The cost is time, and the acknowledged
  transactions of the other forks, which `promises.md` states. A sequencer's key adds false seals, which `chaos --faulty-host` runs.
- **Each stream or call of a non-voting replica holds a message in a voter's memory**, and their number has no limit per
  certificate. That costs time. If the voters can't commit the revocation, the operator must block the address first.
- **A voter with a new disk** has verified no action yet, and a faulty leader can keep a withdrawal from every honest voter. They
  then sign only a set that the governors did approve, in which the thief has no majority.
- **Executors and rollup nodes believe one voter's list of revoked certificates**, for good. A faulty host can thus force the
  renewal of honest certificates. That costs time.
- **The relayer** believes one replica's summary, which can only delay it. The contracts verify everything that it sends.
- **A restore believes each record's** deposits, payouts and releases. That equals a forged log, which the payers' checks cover.
- **`init --upgrade` believes a majority of the voters**, whose state a faulty host may have forged. It prints the sum of the
  deposits for the operator to check. For roots this was a violation: see the second review.

## The second review: two real forks

A fourth model, which had written none of the code, reviewed the changes from ca4cd08 to 00e27db, and 0757122. It wrote the
fixes below, and nobody has reviewed them.

The runs used `init --hosts` on three loopback addresses, with the monitors stopped. One host ran a build that signs everything and
accepts a copied data directory. With the third host down, it settled a withdrawal together with the first (fork A). It then went
back to its earlier disks, and settled another withdrawal with the same nonce together with the third (fork B). Both forks had
certified roots for the same epochs. Stopped hosts stood in for partitions. That build and its driver are not in the repository.

### Violations that were fixed

| Fault | Fix | Before the fix |
|---|---|---|
| The voters' state has epoch n of fork A and n + 1 of fork B, without checkpoints. `init --upgrade` told the bridges to accept that pair. | 45dc98e requires that a majority of the rollup nodes has executed each new pair. | Run, after `restore --trust-unlinked-roots` with the thief's record: one honest bridge paid withdrawals of both forks. With the fix it paid only A's. That a forged snapshot gives the same state was only read. |
| Voters signed the `Transition` between two trusted roots without checkpoints, which would join the forks on L1. | 5e7bdd2 requires that the voter's own node has executed it. | A unit test failed. The run, with the fix, got transitions for n and n + 2, and none for n + 1. |
| A rollup snapshot stored the certified block from a second, unverified read. The voter takes its parent root from that block, so it could sign a root of B as the child of one of A. | 9d54beb compares the two. | Run on nodes in one process: the honest node served the forged root. The signature and the theft were only read. |
| It also copied all earlier epochs' roots from one source. One lying node then had two votes of three, enough for a false pause. | 9d54beb requires a majority of the other members. | Run as above. The pause was only read. |
| After false seals, two restarted rollup nodes without the third elect no leader. They saw the voided seals only after a round whose timeout doubles up to 160 s. | 67918a0 limits that wait to 5 s. | Run, once each on a busy machine: with the governors acting after 6 s, the next transaction took 9.3 s. With the fix and after 37 s, it took 5.1 s. A unit test failed too. |
| A non-voting replica repeats another one's read request. The first answer deleted the bound that early commits need, so the other's read could be stale. | a4c82e8 adds the sender to the key. | A unit test failed. No stale read was produced on a cluster. |

### Options

- **Copied roots.** Treating them as pruned would have left monitors and the audit without any old root after an upgrade,
  because the migration marks every pruned epoch as copied. A certificate for each would cost signatures for the whole history.
  With the majority, a node executes its backlog instead while one of the two others is down or lies.
- **Transitions without checkpoints.** The first plan accepted copied roots. A thief who forges the rollup's membership can still
  choose those, so only executed ones count. The price: L1 can't pass such a root if no majority of the nodes has executed
  its epoch and still serves it.

### What held

| Attempt | How | Result |
|---|---|---|
| B's next transition, sent to a `RootRelay` at A, on geth | run | `UnexpectedParentRoot`. The relayers stayed at that epoch while B resolved three more. |
| The same with A's parent, the thief's signature twice, and the honest signatures of B's transition and root | run | `InvalidCertificate`, 1 of 3 |
| `relayRoots` with B's certificate, and `changeSigners` with the thief's signature twice | run | Both reverted. |
| B's withdrawal at the portal, after A's was paid | run | Its proof was refused. |
| A's bridge, started against B | run | It halted, and paid nothing. |
| `restore` with a record that joins the forks | run | Refused without `--trust-unlinked-roots` |
| The executor's key, and all of a host's keys | run, as `chaos --faulty-host` with those two faults | No violation. The executor's handler was only read. |
| `ReplacementRelay` before, at and after its first root | read | The factory admits one relay, and the old one made one game per epoch. |
| Repeated or unsigned deposits, and a forged custodian, at the bridge | read | Each ID counts once, and custodians need the governors' signatures. |
| A forged history for the governance pin | read | It pins only verified actions. If reading them fails, it tries again only at the next action or signature. |
| Reads without heartbeats: a deposed leader, forwarded requests, early commits, a non-voter's `LogTerm` | read | The sender is authenticated and must be a voter, and the answer is raised like any other. |

### Open

- **Without an L1, two honest bridges pay two forks** (run). The first host's bridge paid A's withdrawal, and the third host's paid
  B's. The promise assumes one chain for all payers, and `promises.md` now says that this layout doesn't enforce it. Enforcing it
  needs all three signatures, or agreement between the bridges, and either stops payments while one host is down.
- **`init --upgrade` still takes unsigned deposits from the voters' state** in an upgraded deployment without a vault (read). Only the
  operator's comparison of the printed sum stops a forged one. Its first run also checks no link, because the second release
  tolerated no faulty host.

## The third review: a rollup node that lies about more than roots

A fifth model, which had written none of the code, reviewed 1e4915a. It wrote the fixes below, and nobody has reviewed them.

The runs used `init --hosts` on three loopback addresses, with geth where an L1 is named. The modified rollup node changed one
account in every block, and a proxy altered its answers. The modified replica signed everything, edited its state, and made both
honest voters install that state. Neither build is in the repository. The machine was busy, and each time is from one run.

### Violations

`chaos --faulty-host` missed the first three, because its proxy falsifies only roots, and neither users nor executors read through it.

| Fault | Before (run) | Fix | After (run) |
|---|---|---|---|
| The first node of `network.toml` computes a wrong state. | `withdrawal claim` failed with `invalid_proof`. By reading, so did `l1 finalize`, and a wrong nonce or receipt had the same effect. | 2a9fdfb prefers a majority's answer. | The withdrawal was paid. |
| It answers with 100 MiB. | A monitor grew from 53 to 459 MB. Nothing bounded that, but no process was driven out of memory. | 2a9fdfb limits each response. | 51 MB |
| It sends a witness of 10 bytes a second, forever. | Its host's executor reported progress, so no prover moved the job. No disputed epoch resolved in the 80 s of the run. | 455343f also offers a job elsewhere once it has downloaded for a minute. | Settlement resumed after 61 s. **The delay recurs:** see below. |
| A forged state has unsigned deposits, and the operator repeats `init --upgrade`, as the runbook says. | Only read: the bridges would pay against them, which exceeds "every bond". | af9083d records further deposits only with a matching `--deposit-total`. | The rolling upgrade's test covers it, with real deposits. |

The first three have unit tests that failed first. The test of the fourth was not run without its fix.

### Options

- **Withdrawals.** Requiring a majority would stop claims that one surviving node can prove. Verifying the proof against the root
  would cover neither the nonce nor the receipt. So a client waits up to 5 s for a majority, and then takes any answer.
- **Endless downloads.** A minimum rate would fail honest slow links, and a liar could stay just above it. A second executor
  cancels nothing. The minute is a guess at what no honest download takes, and was not measured.
- **Wrong guess.** The first attempt sent wrong prefetch data at once, and slowed only witnesses. The executor then left that
  node, and nothing stalled.

### What held

| Attempt | How | Result |
|---|---|---|
| The wrong node alone, and with randomly altered JSON and downloads, under a Sybil attack | run | Every 2 s epoch resolved on time. No pause, honest elimination or exit. |
| A forged state with another root under a true claim ID, under a new ID, and under the ID of another epoch | run | The honest voters signed only correct roots, and one correct transition. |
| A forged release, and 8 ETH of payouts against 3 ETH of real deposits, padded with repeated, renamed, unsigned and self-signed ones | run | Each bridge paid 3 ETH, which is every bond, and not the release. |
| The same with a custodian whom one governor named, and with an empty bridge | run | Still 3 ETH |
| A forged state omits the action that superseded an approval of signers | run | Both voters refused, one also after a restart. The other signed once its `seen-governance.json` was deleted. |
| The vault, with each of nine keys: a deposit, an action, and a payout certificate on geth | run | All were refused. |
| The vault, with each role's TLS certificate: statements, a non-voter's deposit entry and Raft messages, and the operator's member changes | run | All were refused, and the vault credited nothing. |
| The vault, with a whole host | run | The thief was credited all 3 ETH. The third row allows that. |
| `ReplacementRelay` at its first and second root: a planted parent game, another fork, an older parent, other epochs, a repeated signer, root signatures and the old relay | run on geth, without replicas | All 24 calls reverted. |
| `PortalGuardian` with a monitor's key, on the mock of an expiring pause | run on geth, without replicas | It can pause and extend. It can't unpause or reconfigure, and can do nothing after its removal. |
| 9d54beb, 5e7bdd2, a4c82e8, 45dc98e and 67918a0 | read, and their tests run | No defect. No two forks were built again. |
| A witness with another ledger under the same root, and a seal whose L1 hash one node chose | read | The root commits to the size, and no receipt depends on that hash. |

### The accepted losses, compared with the promise

| Loss | Within it? |
|---|---|
| Without an L1, two bridges pay two forks. | Only by its condition that payers share one chain. Each payment has a certified root, but the loss exceeds "every bond". So the third row holds with `RootRelay` or one payer, and not for the two bridges that `init --hosts` writes without an L1. |
| `init --upgrade` takes unsigned deposits. | It was not, and is fixed above. Its first run precedes the promise. If that run writes no file, a later one still checks no link. |
| A rollup node's certificate forks the chain. | It reaches nothing under "never". But lost acknowledged transactions exceed the second row's cost, which is why `promises.md` names the exception. |
| A voter with a new disk signs a superseded set. | Yes: the governors did approve that set. |
| A non-voter's memory, false revocations of certificates, the relayer's summary and a restore's records | Yes. They cost time or bonds, although the first two may need the operator as well as the governors. |

### Open

- **An endless download still delays a dispute by a minute, repeatedly** (run). The executor's penalty also lasts a minute, after
  which it gets jobs again. In 200 s of constant attack, settlement stopped twice for about 60 s, and caught up in between. The
  first row allows only an alert. An executor that leaves a node which is much slower than the others would remove the delay.
- **A rollup snapshot's source has no timeout** (read). A faulty node that never answers keeps a node that is far behind from
  catching up until its restart. That needs two faults.

## Review of the third review's fixes

**Open (run):** a node's answer that it has no such withdrawal casts no vote in `queryPreferringMajority`. With two such answers and
one invented receipt, `GetWithdrawal` returned the invented withdrawal, which `withdrawal start` accepts while its transaction is
pending. No payer would pay it. Counting those answers needs care, because a majority that lags must not hide a real withdrawal.
