# Interrupted recoveries filled the disk

**Found.** A model that tested replication found it. A wiped replica that was killed several times during its download
stayed at `disk is full`.

**Cause.** Partial generations were deleted only if the manifest named a current one.

**Fix.** A generation holds a file `partial` while it is written, and the next installation deletes such generations.
Complete ones stay, because after damage to the manifest one is the previous content.

**Test.** `TestInterruptedInstallationsLeaveOnePartialGeneration` fails without the fix. The original case and its
control end ready, with one generation.

**Cost.** One fsync for each installation.
