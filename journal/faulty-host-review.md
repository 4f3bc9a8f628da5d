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
  that only a non-voting replica has seen is logged and no longer prevented. A deployment without such replicas always missed it.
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

Another model wrote these fixes, and nobody has reviewed them.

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

## Open

1. **The reference bridge believes the list of deposits** (read). A forged deposit and payout therefore credit any amount. The
   stored deposits lack the custodian's signature, so a check needs a new stored format. A separate table of bond credits would
   bound nothing. `promises.md` states the limit.
2. **One host can fork the reference rollup** (read), and withdraw its own balance twice, because `RootRelay` does not check the
   chain of claim IDs. `promises.md` states the limit.
3. **A rollup node's certificate is as strong as a voter's in that group** (read), even a follower's. A node that lies in the Raft
   protocol, as opposed to its roots, can stall the chain. It belongs to the promise about a whole host.
4. **A non-voting replica's acknowledgements have no rate limit** (read), and each of its streams can hold one delayed entry in memory.
5. **A forged log can omit the withdrawal of an approval of signers** (read), as it can omit any last action.
6. **The releases' hash chain omits `imported`** (read). With `trusted_release_hash`, a forged log can make an empty bridge credit
   a covered import once, as version 2 did, or withhold a covered credit.
