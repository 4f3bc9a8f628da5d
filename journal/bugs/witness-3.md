# witness-3: the first fix of cluster-1 made mixed releases diverge

**Found by** a model that tested the fixes to the replicas.

**Symptom.** One replica had the fix, one ran 9c0ecde, and the third was down for its upgrade. A wrong claim with 1,301 children,
one of them cancelled, was convicted. The two state hashes differed, and no write was accepted until the third replica returned.

**Cause.** The first fix of [cluster-1](cluster-1.md) changed the boundaries of the `removed` events without a rule version.
Replicas of 9c0ecde that have not restarted agree with each other on the old boundaries. No pinned history had such a removal.

**Fix.** Versions 1 to 3 have their old boundaries again, and rule version 4 has those that no restart affects.

**Tests.** `TestWritesOfALargeRemovalArePinned` has the digests that the machine of 9c0ecde computed for versions 1 to 3.
`TestRollingUpgradeFromTheThirdRelease` and `TestServicesOfTheThirdReleaseWorkUnderTheLatestRules`, in `e2e`, run that release.

**Cost.** Once the version has risen, a replica can't return to 9c0ecde, and that release can't restore a new backup. It also
refuses the genesis of a new deployment. Until the rise, cluster-1 remains.
