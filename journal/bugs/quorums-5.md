# A rolled-back voter that had been the only one waited for no witness

**Found.** A model that tested quorums found it. A sole voter's host was snapshotted, and the cluster grew to three.
Started from the snapshot, it elected itself before the others had called, and acknowledged a deposit that was then lost.

**Cause.** A restarted member waited for callers only while a known peer had not answered, and it knew none. The first
start of a directory from `init` did not ask the configured peers either.

**Fix.** A sole voter waits 800 ms for callers at every start. The first version omitted the first start, so a kept
copy of the directory from `init` still served. A first start asks the configured peers too.

**Test.** `TestRestartedSoleVoterWaitsForCallers`, `TestInitialDirectoryOfASoleVoterWaitsForCallers` and
`TestInitialDirectoryOfASoleVoterAsksItsConfiguredPeers` fail without
the fix. The original case and its control pass.

**Cost.** Each start of a sole voter or a sole rollup node takes 800 ms longer.
