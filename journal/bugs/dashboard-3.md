# A bridge pause hid that the portal pays

A model that tested the dashboard in a browser found it.

**Symptom.** The page said "Nothing can be claimed" while the portal paid.

**Cause.** It applied the bridge's pause and denial to a portal.

**Fix.** With a portal, results show only its state, and the notices say that it is not stopped.

**Test.** `TestBridgePauseDoesNotHideThatThePortalPays`.

**Cost.** None.
