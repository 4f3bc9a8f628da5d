# A rolled-back replica did not ask a voter that had just been added

**Found.** A model that tested the ledger under faults found it. A voter was added, and another voter's volume was
snapshotted within 30 s. Started from that snapshot, the replica elected a lagging voter although the new one was
reachable and had the acknowledged writes. The logs forked.

**Cause.** The witnesses were the members in the flushed state, which can be 30 s older than the log.

**Fix.** A restarted member replays its log first, and drops all Raft messages until the witnesses have answered
(`consultWitnessesAfterContact`). The witnesses also include the configured peers. If one does not answer, the member
keeps asking for 300 ms, in which a voter that it has never heard of pings it and so becomes a witness.

**Test.** `TestVoterOutsideTheStoredMembershipIsAWitness` and `TestConfiguredPeerOutsideTheLogIsAWitness` fail without
the fix. The path through pings has no test of its own.

**Cost.** A restart beside a stopped peer takes 300 ms longer. A member votes only after its replay, and no longer
during it.

**Attempts and limits.** A first draft added only the configured peers, but the configuration can be as old as the
snapshot. A voter that is in neither the log nor the configuration must complete a ping within those 300 ms.
