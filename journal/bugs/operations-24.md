# A replacement reset edited settings

A model that tested the operator's tools found it.

- **Cause:** Generated keys overwrote inherited ones, and a deleted key counted as unedited.
- **Fix:** A successor takes its predecessor's settings, with `reward_address` and an empty CA. Other edits and deleted
  keys are reported.
- **Test:** `TestReplacementKeepsOrReportsEachEditedSetting`.
- **Cost and limits:** None known.
