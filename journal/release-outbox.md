# Releases as a verified outbox

## Problem

Under rule version 2 the arbiter took a bridge's word for a release, and every other bridge credited whatever the list had.
Three faults followed, each reproduced at dae5c98:

- A bridge key submitted an `imported` release while every epoch was denied, and the other bridge paid it.
- A guardian imported the hash of a real withdrawal, which blocked it for good.
- The documented payer paid only if its own submission was accepted. After a crash between the two it never paid.

## Decision

A release carries its withdrawal and storage proof. The state machine verifies them against the resolved root, and each
payer verifies them again against a certified one, because a thief with one host can write the log.

| question | chosen | rejected, and why |
|---|---|---|
| Is the proof signed? | No. The signed hash and epoch determine it, and the EIP-712 type and the log encoding of version 2 stay as they are. | A new nested type: more work for every client, and no gain. An unsigned proof could be padded, so each node must be a child of its predecessor. |
| A release that the payer cannot verify | It is recorded as unpaid, with an alert, and paid if its certificate arrives. | Waiting at it: one release against a root that is never certified would block every honest one behind it. Halting: the list is permanent, so the bridge would halt again after each resume. |
| Imports after `open` | A governance action names the hashes. | An action that reopens the list: any stolen bridge key could block withdrawals meanwhile. |
| Releases that a restore lost | They return with their proofs. A guardian may submit them during the restore's pause. | Keeping them as imports: that needs the governors, and an empty bridge would not credit them. Resuming first: the old runbook imports before it resumes. |
| Version 2 releases, which have no proof | A bridge credits them until it has once caught up under version 3, or has seen a proof. A genesis of version 3 never allows them. | Never crediting them: two bridges would disagree during the rolling upgrade. |

The last choice leaves a gap. A bridge that starts empty in an upgraded deployment takes the version 2 prefix from the
replicas. A real payer does not pay that history again, because of its idempotency keys.

The proofs are permanent state. Their size was not measured on a full-size chain; a path has one branch node of up to 532
bytes for each factor of 16 in the number of withdrawals.

An import from an earlier deployment first skipped the releases above its last certified root. That was withdrawn before
it was committed: certificates are collected on demand, so a short outage would have made a paid withdrawal claimable again.

## False seals

Revoking a sequencer as compromised deletes the seals of the unresolved epochs. Two details were not in the design:

- A *former* sequencer counts. Otherwise governors who first rotate or plainly revoke the key could never void its seals.
  The honest successor then sends byte-identical seals again, which the retry table would answer with their old results.
  So the voided seals' submission IDs are deleted too.
- A restore replays roots before governance actions. A backup's false seal would have stayed beside a root that resolved
  under the true one, so the restore drops the seals of the epochs that it replays across such a revocation.
