# An import without bridge URLs marked unpaid releases as spent

**Found by** a model that read the import. A test with a denied, listed release confirmed it: neither deployment would have paid it.

**Cause.** The check that an old bridge has credited a release was skipped if the old `network.toml` named no bridge.

**Fix.** The check always applies. The operator adds a bridge's URL, or lists the paid releases for `--from-file`.

**Test.** `TestImportRefusesAReleaseUntilItsRootIsCertified`, which had relied on the exception, now expects the refusal.
