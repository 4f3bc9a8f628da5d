# A review of patches, early downloads, slow leaders and rule version 5

A model that had written none of it reviewed the replication changes since 788505b for safety. The machine was shared.

## Bugs

Each test failed before its fix.

| bug | cause | fix and test |
|---|---|---|
| **A voter took its state from a non-voting replica,** and served it. | The download before an election chose its source from the stored membership alone. If a voter's name had since passed to a non-voting replica, that replica's key sufficed to forge the state. Every other path asks `isNonVoting`. | `findLatestVoter` does too. `TestDownloadBeforeAnElectionIsNeverFromANonVotingReplica` |
| The same replica could validate an absence check, which shortened the wait for a witness by up to 400 ms. | The same omission. | `TestNonVotingReplicaValidatesNoAbsenceCheck` |
| **A snapshot replaced a disputed fork,** with no `diverged/` and no report, in a bare majority. | First, the check for a dispute read the answer to a ping that was sent before the store had opened, and so compared nothing. Second, a leader's offer was installed despite a recorded dispute. | The member waits for an answer to its own position, and keeps a state that any voter disputes. `TestDisputedForkIsKeptWhenASnapshotReplacesIt` |
| **A read of the latest root could miss an acknowledged resolution.** | A replica answers ahead of its applier because no proposal resolves an epoch before a deadline. With an orphaned proof, one does at once. | `EarliestResolutionMs` is 0 while the resolved claim has a proven child. `TestEarliestResolutionAllowsForTheProposalOfAProvenClaim` |

**Wrong guess.** I expected the wait for a comparison to fix the fork. The test still failed 20 times of 20: the source's state had been
confirmed by the absent voter, so it saw no dispute and exported. Refusing the snapshot would stall a correct member whose only disputer
is wrong, and making that member suspect could leave no majority. Keeping its files costs only disk space and an alert.
[A fork that nobody can compare](bugs/snapshot-replaces-fork.md) stays open.

## Attempts that found nothing

| attempt | method | result |
|---|---|---|
| Force a collision of fingerprints | reading | The key is random for each attempt, GHASH covers both lengths, and the tag is encrypted. A client never sees a fingerprint. |
| Interrupt a patch, damage up to three files of either generation, and resume from a peer with another state | `TestInterruptedPatchResumesFromAnotherPeerAfterDamage` | 999 of 1,000 seeds had the exact state after at most two patches. In the other, the first patch was too short to interrupt. The test keeps 40. |
| Change a linked segment through the old generation | reading | Only an empty segment is reopened for appends, and the new log starts after it. |
| Lose the power around the commit | reading | The links, the removal of `partial` and the parents are synced before the manifest changes. |
| A witness that returns during a long download | reading | The next incarnation asks it again, with the snapshot's position. |
| A false absence after a network outage | reading | A new certificate or a ping of over 200 ms invalidates the check. A pause of the process shortens the wait, as it did at 869c424. |
| Make the time credit depend on a restart | reading | It reads only the first entry of the pending set, which is never an ended claim. |
| Lose credits in a restore's replay, which does not record them | reading | Harmless: a restore restarts every window. Credits have no event, so an audit never sees them. |
| Credit one interval twice, or an outage | reading | A reading counts only for the committed stamp, for 1 s, and up to the previous leader's cap. |
| Use a dismissal against safety | reading | It only drops messages and starts an ordinary election. No read uses a lease, and a non-voting replica may not send one. |
| Revive a rejected withdrawal by a vault deposit, which can keep the version | reading | A deposit to an empty account raises the version. |
| Keep an orphaned proof across voided seals | reading | Only a revocation as compromised voids seals, and it undoes the proof. |

## Observations

- An outage and the elections have separate limits of 1 s, as `window` says. One claim can lose both.
- With a stolen executor key, a false proof of a claim that is then orphaned bars the correct claim, and nothing pending can be convicted.
  The epoch waits for a revocation as compromised, as it does after a false conviction with that key.
- The load of `arbiter-bench chaos` signs no expiry. Only the second load does.

## The second load and checker

`history_load.py` now gives 30% of its proposals an expiry, and signs 10% of its withdrawals for the next version. `history_check.py`
models both, and checks that nothing takes effect after a final rejection.

Its first run (seed 1, 60 s, 27 faults) stopped the checker, which did not know batches of releases. With those modelled, the same history has
no violation in 14,896 calls and 77 roots. They include 23 `expired` answers and 169 finally rejected submissions. `--mutate` detects all 21
alterations, of which one is new.

[fifth-release-seeds.md](fifth-release-seeds.md) has the fault seeds.
