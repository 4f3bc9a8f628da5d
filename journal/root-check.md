# What a voter checks before it signs a root

## Problem

Until dae5c98 a voter signed whatever its log had resolved. Three reproductions turned that into a certificate for a wrong
root: one wrong rollup node that answered first, one host's sequencer, executor and vanguard keys, and one follower that
submitted a wrong root under the correct claim's ID. Raft tolerates crashes only, so with a faulty voter the log, its
snapshots and the membership in them are all untrusted.

## Options

These were compared by reading and by counterexample. Only the last was built.

| option | result |
|---|---|
| Followers verify every entry's signatures and hashes again. | It triples the cost of a write, and a leader can still omit the honest proposal or send a false snapshot. |
| Receipts from two executors. | It doubles the proving work, and does not stop a faulty voter. |
| Compare only the root with the host's rollup node. | The certificate also covers the claim ID. A voter would sign a correct root under an ID that descends from a wrong one, and a new voter could then not use a certificate as evidence for older epochs. |
| Compare the root, and recompute the ID from a trusted parent ID. | Chosen. A trusted ID commits only to roots that an honest host has computed, so one certificate vouches for all history. |

## What the design needed besides the comparison

- **Local signers.** "Certified" has to mean certified by keys that the voter's own configuration names. With the signers
  from the log, a faulty leader commits a membership of its own keys, certifies any root, and the honest voters then sign it
  by the rule for new voters.
- **A saved root.** Certificates exist only in memory. If all voters restart and their nodes have pruned epoch 1, nobody
  has a trusted parent, and nothing is ever signed again. Each voter therefore saves its last confirmed root with its own
  signature, which also serves as the checksum. After a restore that file is gone too, so `trusted_claim_id` exists.
- **Bisection for a certificate.** The first plan asked only for the newest root's certificate. That deadlocks when the
  newest root needs the asking voter's signature: A has executed epochs 1-3, B only 1-2 and the new voter only 3.
- **Verified signatures.** A replica used to cache a peer's signature unverified, so one voter could spoil every
  certificate that the others serve. Each is now recovered and normalized, which costs about 70 us.

## Rejected

`latest` could return the newest *certified* root while a newer one waits. Two replicas hold different signatures, so a
client behind a load balancer could then go backward. It fails with `no_quorum` instead. Pages, streams and reads by
number serve the certified prefix.

## Cost

dae5c98 and 0a41b77 alternately on 32 cores, three runs each of `scripts/targets.sh`, in ms:

| row | before | with the check |
|---|---|---|
| `idle` | 6.1, 7.1, 6.1 | 9.1, 8.7, 7.5 |
| `distant` | 210, 169, 212 | 212, 170, 213 |
| `depth-200` | 45, 34, 48 | 69, 59, 68 |

The 23 ms for 200 roots is about what their signature recoveries should cost. The two parts were not timed separately.

## Roots that a restore replays

A restore takes the roots after the backup from a bridge's record, which has no checkpoints. No voter could recompute those
claim IDs, so the restored cluster certified nothing again (`TestRestoreFromStaleBackupAgreesWithTheBridge`). The restore now
saves the record's certificates in the state, and a voter verifies them against its configured signers. `restored_signers`
names the old set after the keys have changed. Checkpoints in the record would need no such key, but records of the second
release and roots from L1 have none, and a rollup node may have pruned them. A state that the second release restored has
neither checkpoints nor certificates for those epochs, and checking voters don't serve them.

## Upgrading all voters at once

A rollup node of dae5c98 stored a pruned epoch like a copied one, so after its upgrade it confirms neither. In a rolling
upgrade the other voters' certificate covers those epochs. Without another voter nothing does. One run had a single voter and
`retained_epochs = 4`, and was upgraded after epoch 19. It resolved up to epoch 32 and signed nothing. With that epoch 19
as `trusted_epoch` and `trusted_claim_id`, it served epochs 1 and 50. `init --upgrade` neither sets these keys nor mentions them.

`trusted_claim_id`, `restored_signers` and the saved certificates have since been replaced by one file. The
[review](faulty-host-review.md#closing-the-open-list) says why.
