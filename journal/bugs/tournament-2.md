# tournament-2: one rollup node stalled a dispute on every executor

**Found by** a model that tested the tournament, the agents and the executors.

**Symptom.** A node attracted each executor's prefetch with a false head, and answered at 10 bytes a second. The epoch was
unresolved after 240 s.

**Cause.** A job waited for the prefetch for as long as any byte arrived.

**Fix.** The job waits 0.8 s plus 1 s for each 8 MiB that arrives, counting at most one witness. A fixed limit would make it
download 86 MB beside a segment that is almost complete. The prefetch leaves a slow node as in [KJ4](KJ4.md), and
[tournament-1](tournament-1.md) ignores the false head.

**Test.** `TestEndlessSegmentBlocksNeitherAJobNorThePrefetch`, in `internal/executor/witness`.

**Cost.** Below 8 MiB/s a job may download a witness that the prefetch would have supplied.
