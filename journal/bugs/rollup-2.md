# An empty rollup node learned revocations late, or never

A model that read the code suspected it, and tests with whole nodes in one process showed it. An empty node copied and executed
84 blocks from a peer with a revoked certificate. One without a sequencer accepted a revoked certificate throughout the test.

**Cause.** The node read the rules only after it had compared its chain with the seals, which needs a sequencer, and fails for good
after a mismatch. It also fetched the input log at once, while it had no stored revocations.

**Fix.** It reads the rules before that comparison. It also reads the revocations before it dials the source of a log's snapshot.

**Tests.** `TestEmptyNodeWithoutASequencerLearnsRevocations` and `TestEmptyNodeCopiesNoLogFromARevokedPeer`. Each failed without its
half of the fix.

**Cost and limits.** Two requests before each snapshot, and up to 2 s while the replicas have no majority. The node then goes on with
its stored list, so an empty node can still copy a revoked peer during such an outage, as an empty replica can (records-4).
Waiting for good would keep the rollup from recovering a member while the arbiter is down.
