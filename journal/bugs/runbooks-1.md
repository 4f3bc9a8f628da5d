# A successor's bridge paid what the portal had paid

A model that tested the runbooks found it. An import from a deployment with a vault imported 0 releases and opened the list.

**Cause.** The list of releases is empty if a portal pays.

**Fix.** The import refuses a source with a vault or a portal, and the runbook links to the one for L1.

**Test.** `TestImportRefusesAReleaseUntilItsRootIsCertified`, last step.

**Cost and limits.** None.
