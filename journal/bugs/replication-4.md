# A power loss after a restore destroyed every directory

**Found.** A model that tested replication found it. Five seconds after ten acknowledged deposits, a power loss left all
three logs empty.

**Cause.** A replica synced only the files that it wrote, and the copy of an initial directory was still in the page
cache.

**Fix.** `OpenStore` syncs the whole tree and two ancestors while the manifest has no marker. It skips `LOCK`, because
closing that would release the lock.

**Test.** `TestUnsyncedCopyOfANewDirectorySurvivesAPowerLoss` fails without the sync. The original case and its control
pass.

**Cost.** One fsync for each file, at the first start.
