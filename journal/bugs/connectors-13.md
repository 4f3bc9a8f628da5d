# `audit` passed while a root was stuck

A model that tested the connectors found it.

- **Symptom:** With the replicas' L1 endpoint down, `audit --strict` passed 25 blocks after an epoch had resolved
  without reaching L1.
- **Cause:** It relied on a replica's `roots_delayed`, which a replica without an L1 node never reports.
- **Fix:** If the replica has no view of L1, `audit` applies the same rule through its own node: a violation if L1 lacks
  a resolved root and receives none for ten blocks.
- **Test:** `TestL1AuditFindsAStuckRootWhileTheReplicaHasNoL1Node`.
- **Cost and limits:** In that case it waits up to ten L1 blocks.
