# A replica's outage was attributed to other services

A model that tested the dashboard in a browser found it.

**Symptom.** The page blamed the bridge, the rollup node or two other replicas.

**Cause.** Every failed lookup counted as the service's silence. A restarted replica has no status of its peers at
first.

**Fix.** Only the replica's own `noAnswer` response blames a service. After a read with a quorum, a majority without a
status is shown as unknown.

**Test.** `TestReplicaOutageIsNotAttributedToTheRollupNode` and `TestRestartedReplicaDoesNotReportAMajorityAsFailed`.

**Cost.** None.
