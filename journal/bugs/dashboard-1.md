# Cached data was shown as current

A model that tested the dashboard in a browser found it.

**Symptom.** During an outage, a result kept its old state in colour.

**Cause.** A load that used only cached state got a new timestamp.

**Fix.** Loads read the summary and the portal's status again, and a result is gray while its replica fails.

**Test.** `TestCachedPortalStateIsMarkedAsNotCurrent` and `TestResolvedBlockIsNotCurrentWithoutQuorum`.

**Cost.** A few more calls a second for each open result.
