# A second start from an initial directory reversed a root

**Found.** It was a documented limit, and a model that tested replication reproduced it. A reinstalled voter and one
that had never run served an empty ledger after a root was certified.

**Cause.** An initial directory must be copyable, so nothing on the disk shows that another copy has voted.

**Fix.** A directory that has never taken part in an election waits for an answer from every other voter.
`absent_voters` exempts a host that is dead at the first start, and the outage message names that key.

**Test.** `TestInitialDirectoryWaitsForEveryVoterThatIsNotAbsent` fails without the wait. The original case passes
because its first two voters wait. A version with `absent_voters` passes too, on directories of `init` and of `restore`,
and all three serve the root once the holder returns.

**Cost.** A first start or a restore with a dead host needs one setting. It cannot be automatic: two new directories and
a silent voter are exactly what the bug looks like.

**Attempts and limits.** A suspect or empty voter counts as an answer, so that a survivor of the old cluster does not
block a restore. If no voter has any record, the cluster starts anew.

A model that reviewed the fix found that a late voter also waited beside a running cluster. It now recovers from that
majority (`TestLateVoterJoinsARunningClusterWithoutTheOtherAbsentOne`).
