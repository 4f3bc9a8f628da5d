# A restarted monitor paused over a verified root

A model that tested the connectors found it.

**Symptom.** A monitor that restarted 12 s before its rollup node paused the portal, because one correct root was almost one
delay old.

**Cause.** The watcher stored nothing, and gives a game half of its remaining delay.

**Fix.** The monitor stores the verified roots in `verified_games.json`, and uses them only when its sources cannot decide. A
lower bound on the timeout would have let restarts postpone a pause beyond the delay.

**Test.** `TestGameIsDecidedWithoutAMajorityIfItIsRecordedOrPartlyPruned`.

**Cost.** A new file, which grows by about 80 bytes a game and is rewritten whole.
