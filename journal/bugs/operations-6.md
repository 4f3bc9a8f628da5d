# `--compromised` gave an ordinary revocation

A model that tested the operator's tools found it.

- **Cause:** The flag changed only the printed commands.
- **Fix:** The manifest records it, and `draft --deployment` reads it.
- **Test:** `TestDraftIsCompromisedUntilTheStolenKeysAreRevoked`.
- **Cost and limits:** The manifest has the optional field `compromised`.
