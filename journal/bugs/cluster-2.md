# cluster-2: adding a voter stopped all certificates

**Found by** a model that tested changes of the cluster.

**Symptom.** After growing from one voter to two, or from three to four with one down, `apply` succeeded and no root was
certified.

**Cause.** The new rollup node started from a snapshot. Its voter needed a certificate of the new set, which needed its own
signature. The leader promoted it on Raft readiness alone.

**Fix.** A rollup node stores the claim ID of the root whose certificate it verified for its snapshot, and reports it with
each copied block. The voter, which already trusts that node, continues from there. The leader also promotes no learner while
the current voters certify its last confirmed root and the new ones would not.

**Alternatives.** A lower threshold for a newcomer would not cover growth from one voter to three. Pinning the previous set
too would let retired keys mislead a voter that has lost its disk.

**Test.** `TestLearnerVotesOnlyOnceTheNewMajorityCanSign`, in `internal/node/replica`, and
`TestEmptyNodeStartsAtTheResolvedEpochAndReplacesItsSource`, in `internal/rollup`.

**Cost.** One more key in a rollup node's store. A learner whose OP Stack node lacks old epochs is not promoted while too few
of its `signers` can sign. Pin the current voters in its configuration until then.
