# A replica joined before it had found its damage

The manual once named this limit (also KJ34). A model that tested replication reproduced it: the damaged replica counted as
ready when another voter was removed, and the cluster then stayed down.

**Cause.** A start verified only 256 MiB of tables, and no body in a compacted log segment.

**Fix.** Each start also verifies every table and every body, while the replica loads its state. The
replica joins once that has ended. If the other voters have no ready majority, it joins after 100 ms, and the check continues.

**Failed attempt.** The first version verified everything before it opened the store. For 1,500,000 values, in 338 MB of tables
and 573 MB of log, the check took 1.5 and 2.3 s of CPU time with cached files. A state has no size limit, so that would have broken
the promise that settlement resumes within 2 s of a majority's return.

**Tests.** `TestVerifyStateFindsADamagedBodyInACompactedSegment`, `TestMemberWaitsForItsVerificationOnlyWhileTheOthersSuffice` and
`TestMemberRecoversFromDamageThatItsVerificationFinds`. The original case covered tables beyond 256 MiB.
Each of the three fails without its part of the fix. None failed with the limit of 256 MiB restored, because the scan for
bodies also reads the data blocks. `TestVerifyStateFindsADamagedTableBeyondTheLimitOfOpenStore` damages a filter block, and
does.

**Cost and limits.** A start reads the whole state, on half of the processors, and a majority returns up to 100 ms later. A replica
that a majority needs votes during the rest of its check, as it does between damage that occurs while it runs and the scrub that
finds it. Every read verifies its checksum, so it serves no damaged value.
