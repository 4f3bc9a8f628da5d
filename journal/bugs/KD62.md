# The rollup's random fault tests were deleted with its former consensus

A model that reviewed the tests found it. No test combined faults of disks, links and power for rollup nodes any more.

**Fix.** `TestRandomFaultsNeverChangeACommittedBlock` runs three to five whole nodes under overlapping faults: slow, stalled and
full log disks, delays, one-way and full partitions, power losses of one or all nodes, old, damaged and empty directories, and
promotions. Afterward every node must be ready, and have each acknowledged withdrawal and each served block.
`TestSequencerWithAStalledDiskIsReplaced` restores another deleted test.

**Result.** 14 seeds of 25 faults found no defect. One of the two default seeds failed without the log's fsync.

**Limits.** The test runs on the real clock, so a seed fixes only the schedule, and CI runs two seeds of 12 faults, far fewer than the
simulation had. It changes no members. Bridges still have disk faults only in unit tests.
