# A prover's receipt cancelled a correct claim that only an attacker backed

A model that tested the fix of KJ19 found it. Release 3 has it too.

**Symptom.** Without vanguards, an underfunded prover convicted two decoys after the deadline. The only backer of the correct
claim convicted itself with that receipt, and the last wrong claim resolved.

**Cause.** The guard relied on a correct claim that needs no endorsement, whoever backed it.

**Fix.** It relies only on an endorsed or proven one. Holding the proofs alone would stall an underfunded prover beside an honest
proposer, so a held fault proof now starts a validity proof, which removes all wrong claims at once.

**Test.** `TestUnderfundedProverWithoutVanguardsRemovesOverdueClaimsAtOnce`.

**Cost.** Without vanguards, a prover that can't back an epoch needs up to S jobs for it, one epoch after another.
**Limits.** A receipt that was published before the deadline serves the same attack, and so does a dishonest vanguard that alone
endorses the correct claim. Both need an epoch without an honest backer, in which that attacker's only claim would resolve anyway.

**Still open.** Only a bonded proposal blocks a claim. Holding every proof from the start would not help, because the attacker can
omit its decoys, and it would give up the disputes that such a prover wins now. `TestUnderfundedProverBlocksAnOverdueWrongClaim`
is the expected failure, with a bonded prover as its control.

**Failed attempt.** With a guard that treats every claim as overdue, the wrong root of that test still resolved for attackers with
an executor. Of two wrong claims that the prover convicts now, it convicted none.

**No rule can fix it.** A key without a bond costs nothing, so a rule that lets one block without a receipt lets anyone delay an
epoch with N = 0, against `delay_bound`. With receipts, the prover refutes at most C × W / P segments in a window. Attackers that
are wrong in more of them keep one claim unrefuted, and remove the others themselves.
