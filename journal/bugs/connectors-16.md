# `withdrawal status` showed `held` for a claimable withdrawal

A model that tested the connectors found it.

- **Symptom:** After the first submitter repeated its proof, the status showed the whole delay, although another proof
  was mature.
- **Cause:** It used the first valid proof in the portal's list.
- **Fix:** It uses the proof that matures first.
- **Test:** `TestTimeLeftFollowsTheProofThatMaturesFirstAndTheGameFinalityDelay`.
- **Cost and limits:** It still reads only the first 8 entries of that list, to bound a replica's work. Whoever pays for
  8 proofs before the user's can still make the time too long. `l1 finalize` reads its own proof, and is unaffected.
