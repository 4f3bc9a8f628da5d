# An executor with one rollup node ended every slow background download

A model that tested the fixes to the executor found it. The fix of KJ4 caused it.

**Symptom.** With a witness that took 12 s, an outside prover's job started five downloads in 40 s and finished none. The
regression test showed that the prefetch cached nothing either.

**Cause.** The only node has no origin of its own in a race, so it counted as failed, and its transfer as a slow minority's.

**Fix.** One node is never a minority.

**Test.** `TestSlowOnlyNodeSuppliesBackgroundRequestsAndThePrefetch`.

**Cost.** An endless response of the only node again occupies the guests' download, as before the fix of KJ4.
