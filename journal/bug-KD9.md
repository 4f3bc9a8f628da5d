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

**Still open.** Backing both nodes' claims would not help, because the conviction of one cancels the other. Every claim that
blocks a rival stakes the bond, and without a majority or a receipt the prover can't know which one is correct.
