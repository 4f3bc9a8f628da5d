# payouts-peer: one peer bridge makes another pay a denied release

**Found by** a model that tested payouts. A stolen bridge key listed a release, and the guardian denied its root during the hold. That bridge
then ran with `hold = "0s"`, and the honest bridge, which had it in `peer_urls`, credited the release. It is partly fixed.

**Cause.** Since [KD15](KD15.md) a bridge ignores a denial for the epochs up to any peer's `clearedEpoch`, which nothing proves. The
release still needs a proof against a certified root, and waits for the honest bridge's own hold and for the end of a pause.

**Fix.** A bridge believes a peer only if a hold can have ended between the root and its denial. It records, from the summaries of a majority
of the replicas, the last time at which each root was unresolved, the first time of each denial, and the duration of the pauses. Its own outages
count as time in which a peer's hold ran. Without the pauses the bound would be useless, because a denial normally follows a long pause.

**Rejected.** Ignoring peers holds paid releases for good after any outage. A majority of the peers is the false peer itself if there are two
bridges. A peer can falsify its reported hold.

**Remains.** A bridge that starts empty, or whose outage covers the denial and the rest of the hold, has no bound and believes one peer. So does
one that sees the denial in the last 2 to 4 s of the hold, and each pause adds as much. A complete fix needs the arbiter to record the times of
roots and denials, and a hold that all bridges share. The arbiter's time stands still while no claim is pending, so it can't measure a hold.

**Tests.** Four of the five cases of `TestPeerClearsADeniedRootOnlyIfAHoldCanHaveEndedBeforeTheDenial` failed before the fix, and the fifth guards
an honest peer. `TestBridgeThatWasStoppedForAHoldIgnoresAFalsePeer` is expected to fail.

**Cost.** A bridge with peers reads one more round of summaries and syncs once more each second. Its record has new fields and a new table. If an
honest peer with a shorter `hold` has paid before a denial, this bridge holds the release until its trusted history lists it.
