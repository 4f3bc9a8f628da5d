# An abbreviated claim ID was not found after resolution

A model that tested the dashboard in a browser found it.

**Symptom.** The search said "Not found".

**Cause.** It scanned only pending and removed claims for IDs.

**Fix.** It also scans the resolutions among the newest 2,000 events.

**Test.** `TestAbbreviatedClaimIDIsFoundAfterResolution`.

**Cost.** The search reads the events.
