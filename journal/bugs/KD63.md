# No test made a snapshot outlast the log's retention

A model that reviewed the tests found it. After failed seeds, the fault runs' retention had gone from 0.1 s to 2 s, and `slow_disk`
no longer overlapped the next fault.

**Fix.** Two tests restore those conditions, with a delay in place of a large state.
`TestFollowerCatchesUpUnderLoadAlthoughEachSnapshotOutlastsTheRetention` has a retention of 0.1 s and installations of 1 s. It
passes, because peers keep the entries after a snapshot that is being installed, and fails without that.

**What remains.** `TestMajorityResumesWhileItsVoterInstallsALargeSnapshot` is expected to fail (KD35). A voter acknowledges nothing
until it has the state, so a majority that needs it misses the limit of 2 s. The fault runs keep their settings, because the overlap
would make them fail on that open bug at random.
