# KJ22, KJ23, KD32: a voter with a new disk signed a withdrawn approval

**Found by** a model that reviewed a faulty host, after it deleted `seen-governance.json`.

**Cause.** Only a voter's own pin showed that a forged state omitted the last actions.

**Fix.** The pin also holds the actions, and peers can read them. Before a voter signs a set, it asks the other voters, and refuses if one
shows validly signed actions that follow its own history and change the approvals. A count alone was rejected, because a thief could
then block the removal of its own voter.

**Test.** `TestVoterWithANewDiskRefusesAWithdrawnApproval`.

**Cost.** Up to 1 s for each of two checks while a voter is silent. A thief who holds a signed, unsubmitted approval blocks changes of the
signers until the governors submit an action with that number.

**Remains.** Without a reachable voter that has seen the later action, nothing tells the withdrawn approval from a current one, and
waiting for all voters would make a dead one irreplaceable. `TestVoterRefusesAWithdrawnApprovalWithoutAWitness` is expected to fail. Former
governors' rival history (KJ23) extends no other, so it remains too.
