# governors-2: a follow-up file acted without its revocation

A model that tested the fix of [operations-21](operations-21.md) found it.

- **Symptom:** Another action took a revocation's number. `submit` still accepted the follow-up, which cancelled a pending
  change that nothing repeated, so a replaced governor kept its role.
- **Cause:** Only its number tied a follow-up to the revocation.
- **Fix:** Each follow-up file has its predecessor's hash in `previous_action`, and `submit` compares it with the history.
- **Test:** `TestSubmitRefusesAFollowUpWithoutItsPreviousAction`.
- **Cost:** Earlier releases refuse the new key, so governors sign follow-ups with this one. The revocation's file is unchanged.
- **Limit:** The signed action has no such field, and voters replay all history under the latest rules. Whoever deletes the
  key, or calls the API directly, can still submit the cancellation that the governors signed, until its number is used.
  Refusing it needs a new replicated rule. `TestReplicasRefuseAFollowUpWithoutItsRevocation` is expected to fail.
