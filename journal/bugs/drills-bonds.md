# The wrong-root runbook let one wrong claim lock the old deployment's bonds

**Found.** A model that tested the runbooks on real processes found it.

**Symptom.** The runbook stops the old rollup nodes while correct claims are pending. A wrong sibling could then never be
convicted, so `arbiter withdraw` failed for good for every honest agent.

**Fix.** Both runbooks now have the old governors revoke the old sequencer as compromised. That orphans every pending claim
and voids the unresolved seals, and no key can seal again. It also frees a deployment that is locked already. No code changed.

**Rejected.** Waiting for the pending claims before stopping the nodes does not end: the nodes keep sealing, and a prover,
which must run to defend the last claim, backs each new epoch.

**Test.** `TestRetiredDeploymentFreesTheBondsOfAnUnprovableDispute` withdraws before and after the revocation. The original
case, with the new step, withdraws the proposer's and the prover's bonds.

**Cost.** The runbook needs the governors' signatures. An attacker with a pending wrong claim gets its bond back too.
