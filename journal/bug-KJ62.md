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

**What was fixed.** The sender can make a new submission, by signing the same receipts with any other key. The prover is the only
bundled sender, and now [does so](bug-provers-5.md).

**Case.** `reproductions/tournament_repeated_validity_proof_has_no_effect.py`, which is expected to fail.
