# `l1 unpause` outlasted the state of its pinned block

A model that tested the wallet commands found it. The fix of [connectors-4](connectors-4.md) caused it.

- **Symptom:** If L1 grew by over 128 blocks during the verification, the command failed with "historical state" on a
  default geth.
- **Cause:** It read every entry of the factory's list at the pinned block.
- **Fix:** Only the pause and the game count are read there. The entries never change, so they come from the latest
  block, as the games' roots already did. A node that lacks an entry fails the command.
- **Test:** `TestGamesAreVerifiedAfterTheNodeHasPrunedThePinnedBlock`.
- **Cost and limits:** None.
