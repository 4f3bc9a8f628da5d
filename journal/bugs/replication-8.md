# A replica with an unreadable segment never recovered

**Found.** A model that tested replication found it. With EIO on one compacted segment, the replica reopened its store
every 1.5 s.

**Cause.** Only a checksum error or an early end counted as damage, and opening the store reads no compacted segment.

**Fix.** The second incarnation that ends with EIO causes a recovery from the majority. The directory is not marked as
untrusted, because a transient error on a majority would then stop the cluster for good.

**Test.** `TestRepeatedReadErrorCausesARecovery` fails without the fix. The original case and its control each recover
once.

**Cost.** Two transient errors in one process cause a download.
