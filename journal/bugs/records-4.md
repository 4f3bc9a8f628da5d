# An empty voter copied its state from a replica whose certificate was revoked

**Found.** A model that tested the services' records found it. A removed replica ran a cluster of its own from a backup.
A voter that had lost its directory installed that one's snapshot in about one of three runs, and never returned.

**Cause.** The revoked certificates are part of the state, so a replica without a state knew none, and recovered from
the first ready peer.

**Fix.** Each answer to a ping lists the revoked certificates. A suspect member takes no snapshot from a peer that
another one reports, unless that reporter has more reports against itself. After its start it gives all peers 800 ms to
answer. Rollup nodes share the code.

The manifest also keeps the revoked certificates, so a replica whose state is damaged, copied or rolled back knows them
after a restart. A divergence clears that list, because a fork's could exclude every honest peer.

**Test.** `TestEmptyMemberDoesNotRecoverFromARevokedPeer` and `TestSuspectReplicaKeepsItsRevocationsAcrossARestart` fail
without the fix. `TestEmptyMemberDoesNotRecoverFromARevokedPeerWithoutAReporter` is the expected failure of the rest.

**Cost.** A recovery at a start beside a dead peer begins up to 800 ms later. A faulty voter can delay a recovery by
false reports, until the others have revoked it. The manifest has a new optional field.

**Attempts and limits.** A replica with an empty directory that reaches only the revoked peer still can't know. Pinning
the cluster ID was rejected, because an empty replica must join a restored cluster. So was requiring a second peer's
answer: the first replica that joins a single voter sees exactly the same, and would wait for good.
