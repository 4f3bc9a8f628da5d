# An independent review of automatic payment

The reviewer had not written the code, and had under an hour on three cores of a shared machine. Each row says whether it was run
or only read.

## Bugs found and fixed

### One replica could hide a release from a payer for good

`ChainRelease` covers a release's hash, epoch, target and value. It covers neither the proof nor `imported`. A replica that marks a
true release as imported, or damages its proof, therefore serves a list whose hash equals the majority's.

- `StreamPayments` moved its cursor past that release. It also read every page and root from one replica, so that replica could
  stall the stream with a shorter list or no roots, and end it with an empty page. Seven of the eight lies in
  `TestOneLyingReplicaNeitherHidesNorRepeatsAPayment` succeeded.
- A bridge recorded the release as spent or unpaid, and never read it again. The fourth release has the same code. By reading, an
  unpaid one now also kept that bridge from paying any later epoch, because `payBatch` waits for a valid release.

| option | verdict |
|---|---|
| Add both fields to the chain | It changes a hash that records and payers have stored. |
| Try another replica after a failure | The lie causes no failure. |
| Read a page with an unproven release again from a majority | Chosen for the bridge. A mass exit has no such page, so it costs nothing. |
| Read every page, and the list's length, from a majority | Chosen for the stream, which needs a majority for the pause anyway. It transfers each page once per replica, and skips a poll in which the replicas differ. |

### One rollup node could choose a finalizer's first withdrawal

`FindCursorInLogs` has no proof, and took one node's answer if there were two nodes, or no majority within 5 s. A lower nonce makes
the finalizer pay on L1 what a bridge has paid before `first_l2_block`. A higher one omits withdrawals for good. It now needs a
majority, which delays only a finalizer's first start. Test: `TestOneOfTwoNodesDoesNotDecideTheFirstCursor`.

### A fast faulty rollup node could fail every attempt

A page of logs is verified only after later pages and the proofs. A failed attempt began the next one at another node, but the
request is hedged after 1 s, so a node that answers at once with no logs won again whenever the others needed longer. The bridge and the
finalizer would then pay nothing. Now the first node of the failed attempt is asked for logs only after 20 s. A longer hedge delay
for all nodes was rejected: it lets a faulty first node be that much slower. Test: `TestFaultyNodeThatAnswersFirstDoesNotFailEverySet`.

## Found by reading, and left as known issues

- **finalizer-load.** Failing withdrawals never leave the finalizer's queue of 100,000.
- **finalizer-fees.** `min_value` costs an attacker nothing, because the value returns. A target that uses 3,000,000 gas and succeeds
  costs 0.03 ETH at the default fee cap, so about 33 such withdrawals use up a day's default limit.
- **slow-logs.** The preferred rollup node can refuse every range of more than one block, and answer each block just before the hedge.
  That makes an epoch of 3,600 blocks take an hour or more. Fixed later: a node that returns a shorter range than requested loses
  the preference. In the test, such a node served all 300 pages before. The preference skips the suspect of a failed attempt, so with
  only two nodes a faulty one that has also made the other the suspect can still do this.
- A portal pays again what a bridge has paid before the deployment changed to it. Fixed later: see [single-payer.md](single-payer.md).

## Attempts that found nothing

| attempt | result |
|---|---|
| The binary of the fourth release, 11 processes, 17,710 withdrawals of which 9 were claimed. Upgrade by the manual, under 1,600 further withdrawals, with five SIGKILLs of the bridge around the rise to version 5. One came after 13,321 releases. | 19,310 releases. Every balance equals the sum of the transactions. `audit --strict` passes. |
| Nine SIGKILLs of a rollup node, 0.2 to 1 s after its start on the old `data_dir`. The first three came before its log opened. Whether one fell between two batches of the conversion was not observed. | Receipts, transactions and withdrawals of 770 sampled hashes equal the old binary's on all three nodes. `eth_getLogs` has every withdrawal. |
| The fourth release's backup with 9 releases, restored with the record of a killed bridge that had 19,310. Then 200 withdrawals with 1 KB of data, and a bridge with an empty directory. | 19,510 releases, and exact balances both times. |
| Floods of one rollup node for 8 s each, from 251 MB: 500 connections that never read 50 pages of 9,900 logs; 300 with 1,024 unfunded senders a call; 100 with 200,000 empty transactions; 100 with 200,000 addresses in a filter. | Peaks of 515, 444, 417 and 362 MB. The node evicted connections, and went on. |
| `ReleaseVerifier` and the packed encoding against `VerifyRelease`, with crafted tries whose hashes link malformed nodes. | 440,000 inputs in 15 s, without coverage guidance, showed no difference. `FuzzReleaseVerifierAndPackingAgreeWithVerifyRelease` stays. |
| A stolen bridge key's batch, in the state machine alone. | 1,023 valid releases and an invalid one take 9 ms and allocate 1.5 MB. Padded to 65 nodes, which avoids the fast path, they take 67 ms and 27 MB. A 4.7 MB batch in which 1,024 proofs share 15 huge nodes decodes in 18 ms and 27 MB. |
| By reading: diverging replicas. | Chunks end at log entries, a batch has one canonical encoding, and the verifier's cache lasts one command. |
| By reading: the hold, the pause, a denial, a second bridge and a claim during automatic payment. | Each batch checks them before its submission, and each credit again. The arbiter accepts a hash once. |
| By reading: forged token transfers, reverting targets and the gas budget of the finalizer. | `DecodeTransfer` checks both senders, and the contract undoes a failed payment. |

Not run here: a finalizer, a successor, and two bridges on real processes. The existing tests cover them.

One run was wasted: the agents of a new deployment exit until `apply` has deposited their bonds, and the script had no supervisor. The
243 epochs that were sealed meanwhile became the backlog of the upgrade.
