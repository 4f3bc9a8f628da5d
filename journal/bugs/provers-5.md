# A prover that could not back a claim never proved it valid a second time

A model that read the prover for the effects of KJ62 found it, and reproduced it in simulation and on real processes.

**Symptom.** An underfunded prover proved a claim valid that no vanguard endorsed. The only backer of its parent was eliminated,
and both claims were proposed again. The epoch then waited for the fallback window, while the prover repeated its proof without
a pause. An eliminated prover does the same. One that backs the chain doesn't, because nothing orphans its claims.

**Cause.** The proof had the same ID as the first, so the arbiter acknowledged it as a retry. The prover also kept its record of
the first instance, which was proven, until the epoch became the oldest.

**Fix.** After an acknowledgement, the prover signs each further validity proof of that claim with a new key. The receipts still
name its reward address. A proposal with another deadline makes it read the claim again.

**Wrong guess.** The first suspect was a deadlock between held proofs. 500 random attacks on an underfunded prover beside an
honest proposer all settled, and `TestUnderfundedProverSettlesRandomAttacksBesideAnHonestProposer` keeps 33 of them.

**Test.** `TestUnderfundedProverProvesAClaimThatWasOrphanedAndProposedAgain`. On real processes with a window of 30 s, the prover
logged 142 accepted proofs and the epoch stayed unresolved. With the fix it logged 4, and the epoch resolved.

**Cost.** A replica counts such a proof as relayed, which is one penalty of the 16 that a client may have.
