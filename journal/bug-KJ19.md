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

**Cost.** Under rule version 3, the epoch waits for an honest vanguard or the governors, and an attacker with receipts of its
own can release a claim at any time.

## Rule version 4

**Fix.** Entry is open while two siblings are endorsed, so the late prover's claim blocks both, and it settles the epoch alone.
One of the two is wrong, and the only bound that needs the cutoff assumes honest vanguards. `delay_bound` holds without it.

**Test.** `TestLateProverBlocksTwoEndorsedWrongClaims` and `TestEntryIsOpenWhileTwoSiblingsAreEndorsed` fail without the rule.
The two tests of held proofs keep rule version 3, under which the prover is refused.

**Cost.** Attackers can enter one after another until a dishonest vanguard's claim is convicted.

**Still open.** Beside one endorsed wrong claim and an unendorsed decoy, the late prover is refused until its proof convicts that
claim, which takes P. It holds that proof if the decoy is past its fallback deadline. An attacker that convicts the decoy first
resolves the claim, as it could have before the prover appeared.
`TestLateProverBlocksOneEndorsedWrongClaimBeforeItsFirstProof` is the expected failure.

**No rule can fix that.** Before any receipt, the log of a wrong endorsed claim with a late honest proposal differs from that of a
correct endorsed claim with a late attacker only in checkpoints, which the arbiter can't judge. A rule that lets the first proposal
block therefore lets the second. N such attackers, each entering just before the previous one's conviction, cost N × P, whereas
honest vanguards are promised ceil(min(N, S) / C) × P. A new window for a conviction's survivor breaks that bound too.
