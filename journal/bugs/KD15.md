# KD15: a guardian's release passed a pause and the hold

**Found by** a model that read the manual. Another reproduced it: both bridges credited a release during a pause and a hold of an hour.

**Cause.** Only the bridge that took a claim applied the hold. Every bridge credited a listed release at once.

**Fix.** A verified release is spent at once, but is credited only once its root has passed this bridge's hold, and the summary that
lists it has no pause. Meanwhile the bridge answers `recovering` for it and for its target. A denial ends a running hold for good,
unless another bridge reports that the root had passed its own. An import refuses while every bridge that answers holds a release.

**Alternatives.** The arbiter can't refuse the guardian's release, because an import after a restore needs it. Ignoring denials would let
the wrong-root runbook's `resume` pay a held false withdrawal. The list does not show whether a release preceded the end of a hold, so
a bridge that starts empty after a denial needs a peer.

**Tests.** `TestListedReleaseWaitsForTheHoldAndThePause` and `TestDenialStopsAHeldReleaseUnlessAnotherBridgeHasPaidIt`.

**Cost.** An empty bridge answers `recovering` for earlier payments during one hold, and for good if their roots are denied and no peer
has paid them. One more sync for each root. The third release would ignore held releases in a data directory.
