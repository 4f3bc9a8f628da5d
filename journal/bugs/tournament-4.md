# An underfunded prover ignored a live attacker

A model that tested the tournament found it.

**Symptom.** A wrong claim was orphaned during its job and proposed again. It resolved although the prover had the receipt.

**Cause.** The schedule took `no_fault` for an elimination. That holds only where the prover backs the parent, and it read
only the oldest tournament again.

**Fix.** The prover reads each unbacked tournament again after a presumed elimination, lost events, or a proposal from an
identity that it takes for eliminated. Clearing the mark at an event would miss a proposal that arrives during the job.

**Test.** `TestUnderfundedProverConvictsAClaimThatWasOrphanedAndProposedAgain`.

**Cost.** More reads by a prover that cannot back its claims. Such a prover still cannot block a claim, so it must finish its
proofs within the window.
