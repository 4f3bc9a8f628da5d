# An honest vanguard followed one wrong node

It was known from reading (also KJ20), and a model that tested the tournament reproduced it.

**Symptom.** With one wrong and one dead node, a proposer backed the wrong node's claim and was eliminated, although the
correct claim was endorsed.

**Cause.** Without a majority, an agent followed any node once a rival was W / 2 from resolving. It also saw only the oldest
four claims of an epoch.

**Fix.** Proposers and monitors follow no minority. From W / 2 a prover has its executors check each node's claim, and backs
one whose every segment has a receipt. A receipt of only the first diverging segment would show that the rival is wrong, but
not that the claim is right. The checks do start with that segment, because it refutes a wrong node if the rival is correct
(`TestCheckStartsWithTheSegmentsAtWhichRivalsDiffer`).

**Test.** `TestWrongMinorityCostsNoBondAndIsOpposed` and `TestProverWithOneWrongAndOneDeadNodeBacksTheCorrectClaim`.

**Cost.** Up to S jobs for each node and epoch. A proposer without a majority no longer blocks anything. If no majority
agrees and the receipts are also missing at W / 8, a prover still risks its bond: it cannot tell a wrong node from a wrong
rival, and the root matters more. `reproductions/tournament_prover_without_receipts_backs_wrong_node.py` shows that.

**Failed attempt.** A prover that follows neither of two disagreeing nodes kept its bond in that case, but the attacker's wrong
root resolved. No test of the package noticed, so `TestProverWithoutReceiptsOpposesARivalAlthoughItsNodesDisagree` was added.

**No fix is possible.** Take a prover that hears only one node, which contradicts the only pending claim. Either the node or the
claim is wrong, and without a receipt the prover and the arbiter see the same in both cases. If the claim is wrong, the prover must
block it until an executor returns. It therefore also blocks a correct claim, exactly as an attacker does. If a rule let it keep
its bond for that, one attacker could delay every epoch at no cost. `honest_bond` and `correct_root` can't both hold here, and the
prover keeps the second. Backing both of two nodes' claims would not help, because the conviction of one cancels the other.
