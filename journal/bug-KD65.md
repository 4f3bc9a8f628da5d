# CI skipped the two drills with a restore

**Found.** A model that reviewed the tests found it.

**Fix.** The flag `-drills` is gone, so every run has `TestOpStackHostIsReplacedAndTheClusterRestored` and
`TestClusterThatTheSecondReleaseRestoredUpgradesAllAtOnce`.

**Cost.** CI takes longer. The fault runs still have no restore with a checked history.
