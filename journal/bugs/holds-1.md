# holds-1: an import omitted releases that only an old bridge had

**Found by** a model that tested holds. A cluster was restored without one bridge's record and resumed. A denial kept that bridge from
resubmitting its release, the successor's import omitted it, and the successor paid it again.

**Cause.** The import compared the bridges' counts with the list in one direction only, and asked no bridge if the list was empty.

**Fix.** It refuses if a bridge reports unreplicated releases, or more than the list has. The alert's advice no longer starts with a resume.
[imports-1](imports-1.md) covers halted and stopped bridges.

**Test.** `TestImportRefusesAListThatLacksAReleaseOfABridge`.
