# A repeated `member remove` revoked nothing if the first peer lagged

A model that tested the fix of [KD70](KD70.md) found it. With the first `--peer` cut off and an answer lost, the command and its
repetition failed with "the cluster has no member".

**Cause.** The command confirmed that refusal with one replica's list, which still had the member.

**Fix.** It relies on the refusal alone, which follows a read barrier.

**Test.** `TestRepeatedRemovalSucceedsAlthoughAStaleReplicaListsTheMember`, which fails with the second list restored.

**Cost.** None.
