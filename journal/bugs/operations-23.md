# A draft made excluded agents vanguards

A model that tested the operator's tools found it.

- **Symptom:** With `init --vanguards OUTSIDER`, `audit --strict` failed, and the steps of `--add-monitor` appointed
  three agents.
- **Cause:** Any vanguard was taken to mean that every agent should be one.
- **Fix:** If no genesis vanguard is an instance's, an agent needs the role only if the governors have appointed it or
  its predecessor, or no outsider remains. This is derived, because a recorded choice would miss existing deployments.
- **Test:** `TestAgentsThatTheGenesisExcludesBecomeNoVanguards`.
