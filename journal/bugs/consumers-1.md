# consumers-1: an import marked a held release as spent

**Found by** a model that tested the consumers of roots. A stolen bridge key listed a valid withdrawal during its hold, the guardian denied
all epochs, and the old bridge was down during the import. Neither deployment ever paid the withdrawal.

**Cause.** The import refused a held release only if a bridge answered and reported it.

**Fix.** It needs an old bridge that has the release and its root, and holds nothing.

**Test.** `TestImportNeedsABridgeThatHasCreditedARelease`.

**Cost.** One old bridge must run during `bridge import --from-network`. Otherwise the paid releases need `--from-file`.
