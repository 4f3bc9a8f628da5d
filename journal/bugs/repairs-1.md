# repairs-1: after an abandoned restore, a bridge recorded no governance action

**Found by** a model that tested the fix of [records-7](records-7.md).

**Symptom.** A bridge had run beside a restored cluster that was then abandoned. The governors later revoked an executor. The
next restore, with that bridge's current record, gave the key its role again.

**Cause.** The bridge saved the rules only if their `ConfigVersion` had not fallen. A restore raises it above all that the old
cluster can reach.

**Fix.** Rules with a lower version replace the recorded ones if they have more actions. Their revoked certificates are
[always added](learners-1.md). Resetting the recorded version together with the bridge's, which the report also suggested, would let a rolled-back
cluster erase a recorded revocation.

**Test.** `TestLowerConfigVersionOnlyAddsToTheRecordedRules`, in `internal/bridge`.

**Limits.** Actions that only the abandoned cluster took stayed in the record until the old one had more, and so hid as many
of the old one's. That was [learners-4](learners-4.md).
