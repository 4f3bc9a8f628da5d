# KJ62: a repeated validity proof is acknowledged without effect

**Found by** reading this journal, which listed it, and reproduced by a model that tested the tournament.

**Symptom.** A proven claim was orphaned and proposed again. The same proof from the same sender then succeeded, but the claim
stayed unproven.

**Cause.** A proof has no nonce, so it had the same ID and counted as a retry.

**No rule can fix it.** The repeated proof has the same bytes as a retry of the first, and each possible answer breaks a promise:

| Answer | Broken promise |
|---|---|
| Apply it as a new submission. Commit a7fe647 did, and passed the case, but was undone. | `equal_retries`: a retry gets a second result |
| Apply it, and return the first result | `equal_retries`: a submission takes effect twice |
| Reject it | `equal_retries`: a retry gets no first result |
| Let the new instance inherit `proven` | A claim that is proposed again is neither proven nor endorsed |
| Never orphan a proven claim | Descendants of a cancelled claim are orphaned, proven or not |
| Refuse the first proof until its parent has resolved | A valid proof of a pending claim marks it proven |
| Require a nonce in the proof | Released clients keep working |

The table is complete: after the second proposal the claim must be unproven, and a retry must change nothing and succeed. Together
those two promises prescribe the symptom. An optional nonce would give the sender nothing that another key doesn't.

**What was fixed.** The sender can make a new submission, by signing the same receipts with any other key. The prover is the only
bundled sender, and now [does so](provers-5.md).

**Case.** `reproductions/tournament_repeated_validity_proof_has_no_effect.py`, which is expected to fail.

**Closed** in rule version 5 by the table's fourth row, whose "promise" was only a rule: see [final-rejections.md](../final-rejections.md).
