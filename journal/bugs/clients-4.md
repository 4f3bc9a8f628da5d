# A stream dropped a root after a stall

A model that tested the clients found it, and tried the fix.

**Symptom.** `StreamRoots` withheld a root until the next epoch.

**Cause.** After a stalled attempt had read the root, a further attempt on the same link read the next heartbeat, and that
result won.

**Fix.** No attempt starts once a stalled one has an outcome.

**Test.** `TestNoAttemptFollowsTheOutcomeOfAStalledOne`.

**Cost.** None.
