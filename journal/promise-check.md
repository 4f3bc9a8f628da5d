# Independent check of the promises

This is a model's check, by one that had not written the code. It found no wrong answer and no loss, in 3d7c632 or, with seed
910806, in 67903d8.

## What was run

A client on viem and a checker in Python, both written for this check and not kept, use nothing of `internal/harness`. The
deployment came from `arbiter init --hosts` on loopback addresses, plus one non-voting replica, with W = 3 s, S = 240 and one epoch
a second. TCP proxies between the peers made partitions, and delivered the held bytes afterwards.

Clients deposited to unevenly chosen accounts, withdrew bonds, repeated submissions, proposed wrong claims, withdrew from the rollup,
claimed each withdrawal on both bridges at once, read from every replica and resumed six streams. The 23 kinds of fault killed,
paused, wiped or partitioned leaders, followers and sequencers; wiped or paused hosts, bridges and agents; killed a majority or every
process; and restored old copies of data directories.

| seed | voters | faults | acknowledged submissions | linearizable reads | epochs | withdrawals | payouts | violations |
|---|---|---|---|---|---|---|---|---|
| 910801 | 3 | 5 | 2,005 | 6,385 | 31 | 157 | 167 | 0 |
| 910802 | 3 | 28, of all kinds | 10,560 | 32,932 | 116 | 717 | 921 | 0 |
| 910803 | 3, with 8 ms round trips for the early commit | 12 | 4,754 | 14,551 | 56 | 365 | 380 | 0 |
| 910804 | 5 | 11 | 6,833 | 21,488 | 48 | 330 | 393 | 0 |
| 910806 | 3 | 23, of all kinds | 13,824 | 39,236 | 89 | 651 | 1,043 | 0 |
| 910805 | 5, **with planted defects** | 4 | 2,485 | 8,611 | 22 | 137 | 129 | 206 |

No run was repeated or omitted. The last binary answered direct reads whatever the size of the majority, and its lookahead always
reported no change. The checker also caught each of 13 violations that were planted in the first record, one at a time.

| promise | check |
|---|---|
| `durability`, `equal_retries`, `refused_not_saved` | Each acknowledgement equals the one entry of the final list. A submission that was only refused is absent |
| `minority_refusal` | An isolated replica answered no new submission or summary, and an isolated sequencer no new transaction |
| `one_root`, `correct_root`, `certificate` | Every served root has the claim ID recomputed from the rollup's checkpoints, and a majority of the pinned signers |
| `window` | In arbiter time only |
| `conservation`, `payouts`, `honest_bond` | Every ledger equals the lists' sums at its sequence. A replay of the accounts derives exactly the listed payouts |
| `rollup_durability`, `released_once`, `no_false_pause` | Every node has each acknowledged withdrawal in the same block. It is released once, and both bridges have the exact balances |
| `linearizability`, `monotonic_reads` | No summary, account, submission, root or rollup nonce is older than what any client had received before the call |
| `streams`, `state_hash` | No gap or repeat. Lists are equal on all replicas, and so are hashes at equal index |
| `recovery` | No process exited. All were ready within 5.7 s of each fault's end |

**Not checked:** the three time limits, because the machine was overloaded; the promises about a lying node or a stolen key; `rules` and
`withdrawal` beyond the above; `rule_version`; L1; and power loss, since SIGKILL keeps the page cache. Wiped replicas installed snapshots,
but the runs were too short to reclaim a log segment.

## What was only read

At 1e4915a, these showed no wrong answer: `consensus/reads.go` with the early commit and the lookahead, `consensus/election.go`, `agent/skip.go`,
the changes to `node/storage`, and `wire/retry`. One comment is inexact: when its context ends, `opstack.queryNodes` can wrap the
`ErrPruned` of a single node. None of its callers tests for that error.

Changes to existing tests and the harness from ca4cd08 to 1e4915a:

| change | as strict? |
|---|---|
| 4d39486 allows for unknown outcomes | No: an unknown attempt that did not commit hid one duplicated entry. Since 2a36fab the test machine refuses a repeated entry ID. With the original defect put back, the test fails |
| 1df17ac lightens the fault run's own work | Its limits and its rate of junk are unchanged. It no longer occupies every core in bursts, so better times than in earlier series are partly the harness's |
| 9915896 bonds identities concurrently | Yes: the same submissions, all in the preparation |
| 2545da0 limits each sender's unsent bytes to 64 KiB | Probably, because the receiver's window stays full. But [the measurements](bonded-floods.md) changed the generator and the replica together, and did not find the exhaustion that the constant's comment states |
| The history checker ignores a deposit's new signature | Yes for the earlier fields. It does not verify the signature |
| An eliminated proposer keeps running, a wrong priority token counts as public, the guardian's code is no longer pinned, and rule version 3 has a new digest | Each follows an intended change |

The remaining changes add assertions or follow changed interfaces.
