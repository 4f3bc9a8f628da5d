# learners-4: an abandoned restore's action hid a later revocation

**Found by** a model that tested the fix of [repairs-1](repairs-1.md). The next restore gave a revoked executor its role again.

**Cause.** Rules with a lower `ConfigVersion` replaced the recorded ones only if they had more actions.

**Fix.** They also do so if they have an action that the record lacks, and the recorded version is from a later restore. A restore sets
the version to the time in microseconds, so the gap tells it from a rollback, which must not erase a recorded action.

**Test.** `TestActionOfAnAbandonedRestoreHidesNoLaterAction`.

**Cost.** The record then drops the actions that only the abandoned cluster took.
