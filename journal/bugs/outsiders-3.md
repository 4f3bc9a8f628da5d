# outsiders-3: one replica's L1 node made `withdrawal status` report an outage

**Found by** a model that tested the outsiders' commands. The first replica's L1 node was down, and the portal paid.

**Cause.** Without `--l1-url` the command reads one replica's `getL1Status`. `l1_unavailable` is a successful result, so it did not fail over.

**Fix.** After that result it asks the other replicas for up to 3 s.

**Test.** `TestL1StatusComesFromAReplicaWhoseL1NodeWorks`.
