# An import opened the list from an incomplete bridge

A model that tested withdrawals found it. A third deployment imported 0 releases from the bridge of a second that had
imported nothing, and paid the first one's withdrawal again.

**Cause.** Every record with a closed list was taken for a complete one of rule version 1.

**Fix.** Such a record must hold payments of its own, and another deployment's arbiter must not report an open list. The
message names the predecessor. A deployment that pays through a portal is refused as a source too.

**Test.** `TestImportRefusesTheBridgeOfADeploymentThatHasImportedNothing`.

**Alternatives.** Deciding from the genesis's rule version alone failed an existing test, whose record of version 1 has a
later genesis.

**Cost and limits.** A first-release bridge without any release needs `--none`.
