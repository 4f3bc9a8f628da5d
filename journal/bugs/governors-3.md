# governors-3: a revocation's follow-ups omitted a cancellation

A model that tested the fix of [operations-21](operations-21.md) suspected it, and a Go test confirmed it.

- **Symptom:** Of two pending changes, only the later named the key that a revocation appointed. `draft` wrote no cancellation
  of the earlier one, so the key had no role between them.
- **Cause:** `PlanFollowUps` returned early whenever it had no change to repeat, also if none was needed.
- **Fix:** It also plans the cancellations if the remaining changes give the intended outcome.
- **Related mistake:** Cancelling a change with `without_vanguards` lost that flag, because `KeepPendingChanges` assumed that
  the change would stay. It now predicts the outcome after the cancellations too.
- **Test:** `TestFollowUpsKeepTheAppointedKeyAndTheFinalOutcome`.
- **Cost:** One more file to sign, and the earlier change's settings wait for the later one.
