# consumers-2: after a denial, an empty bridge holds paid releases for good

**Found by** a model that tested the consumers of roots. One bridge paid a withdrawal, the guardian denied all epochs, and that bridge lost
its directory. Every bridge then answered `recovering` for the balance. It is open.

**Cause.** Since [KD15](KD15.md) a bridge applies its own hold to every listed release, and a denial ends a hold for good. The arbiter's
lists are the same whether a release was paid, or was listed with a stolen key during the hold.

**Tried.** Roots, releases and denials have no lasting time, so the hold can't be derived from them. Comparing the root with the rollup nodes
is unsound, because a wrong certified root implies that most of them are wrong. Crediting every release would pay a false withdrawal.
The watermark now keeps the last epoch that had passed the hold, so the repair of a damaged record loses nothing.
A bridge also credits the releases in its trusted history despite a denial, so an operator with records of the payments can repair it.

**Tests.** `TestRepairedRecordCreditsAPaidReleaseAfterADenial` and `TestEmptyBridgeCreditsOnlyTheTrustedReleasesOfADeniedRoot`.
`TestEmptyBridgeDerivesAPaidBalanceAfterADenial` is expected to fail.

**Also considered.** An empty bridge could credit the releases that its own key has submitted, but a thief of that key would then defeat the
denial. The times that a bridge records since [payouts-peer](payouts-peer.md) are lost with its directory.
