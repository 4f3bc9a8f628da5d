# A silent snapshot source stopped a rollup node

A review found it (also KD36), and a model that tested withdrawals reproduced it by stalling the source's disk reads.

**Cause.** The calls for a snapshot had no timeout, and the node executes nothing during an attempt.

**Fix.** Each call ends after 30 s. The node then tries another source, or executes the blocks.

**Test.** `TestReadFromASilentSnapshotSourceTimesOut`.
It fails without the timeout.

**Cost and limits.** A source must deliver 4 MiB in 30 s. One whose disk stalls only for some reads passes the probe of
[history-2](history-2.md), and can cost 30 s for each source.
