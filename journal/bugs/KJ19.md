# A late prover's receipt resolved a wrong claim

The model in the fault tests had shown the limit (also KD33). A model that tested the tournament found that the attacker
needs no executor.

**Symptom.** A prover that got `entry_closed` convicted unendorsed decoys. The attacker used that receipt against one of two
endorsed wrong claims, and the other resolved.

**Cause.** The guard judged only a proof's own targets, and counted wrong siblings as blocking each other. A vanguard can
convict itself with any public receipt of an unresolved epoch.

**Fix.** In an epoch that the prover does not back, only the correct claim counts as blocking an overdue wrong one. The
prover holds every proof that leaves such a claim pending. It targets an endorsed claim itself, because proofs against its
single backers would now be held.

**Test.** `TestRefusedProverPublishesNoReceiptBesideTwoEndorsedWrongClaims`, and
`TestRefusedProverTargetsTheEndorsedClaimAlthoughItsBackersAreCovered` for progress.

**Cost.** The epoch waits for an honest vanguard or the governors.

**Still open.** An attacker with receipts of its own can release a claim while the prover is refused.
`TestLateProverBlocksAttackersThatHaveAnExecutor` is the expected failure.

**Failed attempt.** Commit 8cea791 kept entry open while two siblings are endorsed, and the late prover then blocked both. It was
undone. The promise that new siblings get `entry_closed` exempts only vanguards, so the rule weakened it. It also stopped no
attacker: one endorsed wrong claim and an unendorsed decoy still resolved before the prover's first proof.

**No rule can fix that.** Before any receipt, the log of a wrong endorsed claim with a late honest proposal differs from that of a
correct endorsed claim with a late attacker only in checkpoints, which the arbiter can't judge. A rule that lets the first proposal
block therefore lets the second. N such attackers, each entering just before the previous one's conviction, cost N × P, whereas
honest vanguards are promised ceil(min(N, S) / C) × P. A new window for a conviction's survivor breaks that bound too.
