# KJ62: a repeated validity proof is acknowledged without effect

**Found by** reading this journal, which listed it, and reproduced by a model that tested the tournament.

**Symptom.** A proven claim was orphaned and proposed again. The same proof from the same sender then succeeded, but the claim
stayed unproven.

**Cause.** A proof has no nonce, so it had the same ID and counted as a retry.

**Not fixed.** Commit a7fe647 counted a validity proof as a new submission while a later instance of its claim is pending. The
case passed, but a retry could then get a second result without any revocation, which `equal_retries` rules out. That part was
undone. The next attempt is to let the new instance of a claim inherit `proven`, so that the first result stays true.

**Case.** `reproductions/tournament_repeated_validity_proof_has_no_effect.py`, which is expected to fail.

**Also open.** A withdrawal that was signed for a future version is rejected, and anyone can send it again when that version comes
(KD54). A signed expiry would only bound that time, and storing rejections would make each one a replicated write. Neither was tried.
