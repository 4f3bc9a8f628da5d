# holds-3: a release against a later, denied root was reported as held for good

**Found by** a model that tested the fix for [payouts-dashboard](payouts-dashboard.md).

**Cause.** `withdrawal status` checked the denial and the hold for the withdrawal's own epoch, and not for that of its release.

**Fix.** The bridge's error names the release's epoch, and the command uses it.

**Test.** `TestHeldReleaseAgainstALaterRootHasTheStateOfThatRoot`.
