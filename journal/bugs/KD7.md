# An import marked unpaid releases as spent

The manual described it, and a model that tested withdrawals reproduced it. A release against an uncertified root was paid
by neither deployment.

**Cause.** The import copied the list without asking whether a bridge pays each entry.

**Fix.** It refuses such a release until its root is certified, or every old bridge reports a `successor_epoch` that covers
it. It then omits the release. A bridge stores that key, refuses it for a root that it has accepted, and keeps executing
bond payouts. A release without a proof needs a bridge that has credited all of those.

**Test.** `TestImportRefusesAReleaseUntilItsRootIsCertified`, `TestImportOmitsAReleaseOnlyIfNoEarlierBridgeCanPayIt` and
`TestImportNeedsABridgeThatHasCreditedTheReleasesWithoutProofs`.

**Alternatives.** Stopping the old bridges for good was dropped, because the proposers still need their bonds.
The first attempt read the latest root to find the last certified one, and hung, because that request waits for a certificate.

**Cost and limits.** The old bridges restart once in this case. A bridge that starts empty without the key would pay if the
root is ever certified.
