# Automatic payment

## Problem

Each user had to keep a hash, come back after two to three hours and claim. At 869c424 a claim cost one log entry and 3.6 ms of
CPU time, so 400,000 withdrawals took about six minutes, and only if every user came. [Packed releases](packed-releases.md)
describes the storage and the memory.

## The limit

A replica and a bridge must each verify every release. That takes about eight Keccak permutations: two for the withdrawal, one
each for its slot, its key and its leaf, 0.6 for the shared branches, and two for the hash chain. `BenchmarkVerifyRelease`
measured 4.9 µs without the chain, so about 6 µs with it. Each process also looks up one random key and inserts it, for which
we allow 2 µs. Three replicas and two bridges therefore need 40 µs a release.

| 400,000 releases | limit | counted as |
|---|---|---|
| all processes on four cores | 4.0 s | 16 s of CPU time |
| a core for each process | 3.2 s | the serial part of one process |
| network | 0.6 s at 1 Gbit/s | 200 B a release |
| disk | 0.2 s at 1 GB/s | 460 B a release: the log and the state |

## Decisions

| question | chosen | rejected, and why |
|---|---|---|
| How does a bridge know that a node has omitted nothing? | The message passer stores the number of withdrawals in slot 1, and their nonces are consecutive. One proof of that slot, and one of each withdrawal, show that the list is complete. | A majority of the nodes: three times the traffic, and a stolen host would count. Walking the trie: it yields hashes, not withdrawals. |
| What does the payer credit? | Nothing. It only submits, and the bridge credits what the arbiter lists, as before. So exactly-once needed no new argument for two bridges, claims, restores or successors. | Crediting what it has prepared: a second path to the balances. |
| A batch with a withdrawal that is already released | The arbiter skips that one. | Rejecting the batch: any claim by hand would void 1,023 others. |
| Two bridges | Both prepare everything. Each begins at another batch, and drops what its record has. At most 3 batches of a run were rejected in the log. | A lease: its holder's loss would stall the payment, and it is one more mechanism. |
| When is a batch done? | When the bridge's own record has each release. | The answer to the submission: one faulty replica could make the cursor skip a withdrawal for good. |
| The root during the window | That of a majority of the rollup nodes. The work is discarded if the certified one differs. | One node's root: it could invent withdrawals until the disk is full. |
| Sorting by trie key | Unnamed files, and 16 B of memory a withdrawal. | Sorting each 250,000 in memory: we estimated 190 B of nodes a release instead of 100. |
| Where does a successor begin? | At block 0, so that nobody has to claim a withdrawal from before the anchor. An incomplete import is now paid twice for certain, and the changelog says so. | At the anchor: those users would have a second step again. |
| Does a claim of an automatically paid withdrawal succeed? | Only `withdrawal claim --wait`. The bridge answers `already_released`, as its manual always said. | A success for the first claim: two bridges would each give one. The cost is that an earlier release's `claim --wait` exits with that error. |

A node could hide a withdrawal behind one that is already spent, if an import has marked the hash of a forged withdrawal with the
same nonce. The first version skipped every spent hash without a proof. It now skips only proven releases, and
`TestSuccessorPaysEarlierWithdrawalsUnlessTheyAreImported` has such a node.

The reference bridge and `client.StreamPayments` make every check with the same code in `client`: `VerifyLinks` for the roots,
`ReleaseReader` and `PayerReader` for the list, `HoldClock` for the hold's time, `ReadPaymentControl` to read the pause and the denial,
and `HoldRule` to decide from those which roots may be paid. A later comparison found that each still had its own copy of that last
decision, and of the majority's summary, and that "this epoch is denied" was written four times. Those are now `HoldRule`,
`ReadMajoritySummary` and `BridgeState.IsDenied`. The copies had one real difference, which `HoldRule.IsExemptFromDenial` keeps: a bridge
also clears a denied root that a peer or its own damaged record had cleared, and any root if its hold is 0. Each
has only its own storage. The bridge does not call the stream itself. Crediting from the stream beside the record was considered,
and not built:

- The record needs every release for a restore, also those that may not be paid. So the bridge would read and verify the list twice,
  in a mass exit that already takes 12 of its 20 s.
- The stream starts the hold of an uncleared root again at each restart. The bridge commits its holds with its balances.
- The stream has no trusted history, peers or successor, with which the bridge pays after a restore or a denial.

An audit had a map of all withdrawal hashes, and an import every release of a record. See
[bounded-import.md](bounded-import.md).

## Where the time goes

`arbiter-bench run --hosts 3 --identities 3 --cooldown 15s --withdrawals N`, on a real disk. All processes of the three hosts
and the benchmark shared four cores of a machine whose other cores were busy. The rate at which the same load started the
withdrawals shows how fast those cores were in each run. No run paid a withdrawal twice or missed one.

| N | build | lost host | hold to last payment | CPU time of replicas, bridges | worst root | started a second |
|---|---|---|---|---|---|---|
| 400,000 | first | | 17.1 s | 24.7 s, 29.1 s | 148 ms | 5,181 |
| 1,000,000 | first | the leader's, without a bridge | 56.0 s | 73.6 s, 98.1 s | 124 ms | 4,101 |
| 1,000,000 | with filters | host 1, with a bridge | 30.9 s | 46.1 s, 45.4 s | 114 ms | 4,610 |
| 400,000 | with filters | | **23.1 s** | 34.1 s, 34.0 s | 187 ms | 3,795 |
| 400,000 | with filters | | **21.8 s** | 30.9 s, 32.1 s | 116 ms | 3,566 |

Two of three runs of 400,000 missed the target of 20 s. In all runs the replicas and the bridges alone kept 72-79% of the four
cores busy, and the rollup nodes, agents and the benchmark used them too. So the time is CPU time: 3 to 6 times the limit. Batches
are equal and the bridges share them, so there is no long tail.

On a VM with 32 cores, `scripts/targets.sh long-exit` gave this, in one run each:

| N | commit | hold to last payment | worst root | a replica's directory | memory of a replica, a bridge |
|---|---|---|---|---|---|
| 400,000 | c2358e8 | 12.2 s | 52 ms | 124 MB | 318 MB, 207 MB |
| 1,000,000, and host 1 is lost | 8afacce | 36.1 s | **379 ms** | 271 MB | 348 MB, 217 MB |

The late root is undiagnosed. The host is frozen and not killed, so a root that falls into the election that follows would wait that long.
Eight times the cores gave less than twice the speed, so something other than CPU time now sets the limit, and we have not found it. An
earlier run of 1,000,000 gave no result, because its caller's timeout ended it during the final verification.

| share of a process's CPU time, first build | replica | bridge |
|---|---|---|
| verifying proofs, which the receiving replica does twice | 25% | 14% |
| look-ups of hashes and balances | 15%, and 46% after 1,000,000 | 32%, and 52% after 1,000,000 |
| packing and unpacking | 11% | 7% |

What stands in the way is Pebble's cost for a random key, of which a bridge reads four a release: before and after its submission,
when it records the release, and the balance. A bitmap of the paid nonces would remove two of them.

## Each change by itself

| change | gain |
|---|---|
| Hash each shared node once, and encode the withdrawal without the generic ABI encoder | 24.8 µs to 4.9 µs a proof for the first. The second was not timed. |
| Credit held releases in transactions of 1,024 | With 5,000,000 held releases, a root waited at most 45 ms. It was 16.7 s with 200,000. |
| Use the Bloom filters of Pebble's last level, which it skips by default, and read a batch's keys in parallel | An empty bridge read 5,000,000 releases in 94 s instead of 137 s, in one run each. The runs of 400,000 show no gain, but ran on slower cores. |

## What failed

- The first run on three hosts stopped at a certificate error of its load, because the rollup nodes had just gained TLS. The bridge's
  new client lacked the certificate authority too, and was on main like that. Every test on several hosts claimed by hand, so none
  noticed. One now waits without a claim.
- The run with a faulty host failed for the same change: its proxies no longer replaced the nodes' URLs. The bridges now read
  through the lying proxy too.
- The first complete run reported 1,364 wrong roots. The benchmark's readers compared the later epochs, which it had added to time
  the roots, with the genesis root.
- The first profile suggested that iterators would not help, because a replica's look-up through one cost as much as a bridge's
  `Get`. Both were reading a block for each missing key.
