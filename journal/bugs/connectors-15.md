# `withdrawal status` ignored the game finality delay

A model that tested the connectors found it.

- **Symptom:** It showed `claimable` while the portal reverted with "output proposal in air-gap".
- **Cause:** It added only the proof maturity delay to the proof's time.
- **Fix:** The payment time is the later of that and the end of the game's finality delay.
- **Test:** `TestTimeLeftFollowsTheProofThatMaturesFirstAndTheGameFinalityDelay`.
- **Cost and limits:** One more L1 read.
