# KJ62: a repeated validity proof was acknowledged without effect

**Found by** reading this journal, which listed it, and reproduced by a model that tested the tournament.

**Symptom.** A proven claim was orphaned and proposed again. The same proof from the same sender then succeeded, but the claim
stayed unproven.

**Cause.** A proof has no nonce, so it had the same ID and counted as a retry.

**Fix.** From rule version 4, a validity proof is a new submission while a later instance of its claim is pending. The expiry of
the first result keeps the ID of the second, as it does after a revocation.

**Test.** `TestValidityProofAppliesToAClaimThatWasProposedAgain`, in `internal/tournament`.

**Cost.** A rule version, and one read when the result of a validity proof expires. Such a proof can have two results.

**Still open.** A withdrawal that was signed for a future version is rejected, and anyone can send it again when that version comes
(KD54). A signed expiry would only bound that time, and storing rejections would make each one a replicated write. Neither was tried.
