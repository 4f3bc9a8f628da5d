# `chown -R` made every replica suspect on a file system without birth times

**Found.** A model that reviewed durability found it by reading (also listed as KD44). On ext4 with 128-byte inodes, all
three replicas stayed out of service after `chown -R`.

**Cause.** Without a birth time, the marker's change time told a copy from the original, and `chown` changes that.

**Fix.** The inode generation (`FS_IOC_GETVERSION`) takes the birth time's place, in the marker and in the sync marker. It
differs for a new file with a reused inode number, and no change of attributes affects it.

**Test.** `TestMarkerWithoutBirthTimesUsesInodeGenerations` covers the comparison. With real processes on that ext4, the
cluster resumes after `chown -R`, and copies by `cp -a` and `cp -al` are still refused.

**Cost.** The manifest has two more fields on such file systems, and the name of `synced-*` a fourth number. The third
release ignores them.

**Attempts and limits.** A file system with neither attribute still relies on the change time, because nothing else there
distinguishes an old copy. A majority that is copied to new disks at once needs a restore for the same reason.
`TestClusterResumesAfterItsDirectoriesWereCopiedAtOnce` is its expected failure.
