# `l1 unpause` trusted a stalled L1 node

A model that tested the connectors found it.

- **Symptom:** Through a node that had stalled before a wrong root but still broadcast, the command unpaused the portal.
- **Cause:** It verified the games of whatever block the node had, and did not require a pause in that block. A factory
  without code counted as one without games.
- **Fix:** The command fixes its nonce, waits for a new block that is less than a minute old, and reads the pause and
  the game count at that block. Without a pause it sends nothing, because its call could end a later one. Missing code
  is an error, also for `audit`.
- **Test:** `TestL1UnpauseRefusesANodeThatHasStalledBeforeAWrongRoot`.
- **Cost and limits:** An unpause takes one more L1 block. A root that arrives after the verified block is not checked,
  but a paused portal takes no proof, so the monitors get the whole delay for it.
