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

**Cost.** The epoch waits for an honest vanguard or the governors. **Still open:** an attacker with receipts of its own can
release a claim. `TestLateProverBlocksAttackersThatHaveAnExecutor` shows it, as an expected failure.

The rules refuse the late prover's claim, and resolve after each proof of an entry. Three changes for rule version 4 were
considered by reading, and none was made:

- Opening entry beside two endorsed claims misses the same attack with one endorsed claim and an unendorsed decoy.
- Opening it beside any two claims removes the cutoff, so serial entry again costs one proving time for each attacker.
- A new window for the survivor of a conviction breaks the rule that claims keep their deadlines, and the delay bound.

The attacker gains nothing by the second claim: before the prover appeared, it could have let the first one resolve.
