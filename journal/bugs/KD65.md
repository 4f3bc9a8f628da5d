# CI skipped the two drills with a restore

**Found.** A model that reviewed the tests found it.

**Fix.** The flag `-drills` is gone, so every run has `TestOpStackHostIsReplacedAndTheClusterRestored` and
`TestClusterThatTheSecondReleaseRestoredUpgradesAllAtOnce`.

**Cost.** CI takes longer. The fault runs still have no restore with a checked history.

**What failed.** The OP Stack drill became parallel halfway, and waited for its turn while its chain's timeout ran. It
is now serial. Four deployments on three hosts at once, beside other load, starved a rolling upgrade's single read, so
each such test now gets four cores. No limit or workload has changed.
