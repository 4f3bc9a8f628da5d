# holds-4: after a restore, a bridge ignores an honest peer and holds a paid release

**Found by** a model that tested holds. One bridge paid against an epoch that the restore then lost. The epoch resolved again during the
restore's pause, the release was imported, and the guardian denied the epoch. The other bridge answered `recovering` for that balance for good.

**Cause.** A regression of the fix of [payouts-peer](payouts-peer.md). The bridge took the restored cluster's `resolvedEpoch` as evidence
that the root had never resolved, and so found less than a hold between the root and its denial. A restore can also lose a resume, so that
the bridge counted its outage between an earlier pause and the restore's as paused time.

**Fix.** `CaughtUpAt` does not advance during a restore's pause, and that pause does not continue one that a key began.

**Rejected.** Resetting `CaughtUpAt` to 0 would discard a valid bound against a false peer.

**Test.** `TestPeerClearsADeniedRootThatResolvesAgainAfterARestore`.

**Still open.** The bound is too low if the lost epoch resolves again only after the guardian's resume, and is denied within a hold. The bridge
then holds the release until its trusted history lists it. `TestPeerClearsADeniedRootThatResolvesAgainAfterTheRestoresPause` is expected to
fail. Nothing tells the bridge how many epochs the lost history had. Accepting a peer's word for all epochs after a restore would bring
back payouts-peer, in which a false peer gets a denied release paid, and that is worse.

**Ruled out.** An outage that spans the pauses of two restores does not count as paused time, because each restore sets the bridge version to
its Unix time in microseconds: `TestOutageBetweenThePausesOfTwoRestoresDoesNotCountAsPaused`.

**Cost.** The bridge's record has one more optional field.
