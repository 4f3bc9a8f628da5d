# The search for a root showed an attacker's claim

A model that tested the dashboard in a browser found it.

**Symptom.** It showed the fallback window of a claim with the correct root and a wrong checkpoint.

**Cause.** It took the oldest match.

**Fix.** It prefers a proven claim, and then an endorsed one.

**Test.** `TestRootSearchPrefersTheEndorsedClaim`.

**Cost.** The scan of at most 500 claims no longer stops at a match.
