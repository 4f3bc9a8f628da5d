# A paused sequencer replaced sealed blocks without an election

A model that tested the fixes to rollup nodes found it. A suspended sequencer resumed beside a rolled-back node, and a paid
withdrawal was lost.

**Cause.** The fix of withdrawals-1 checked only votes.

**Fix.** A voter that has not caught up applies the same check to a leader's messages (`Options.CanFollow`), unless a
majority without it is ready.

**Test.** `TestRestartedRollupNodeGivesNoMajorityToAPausedSequencerThatLacksSeals`.

**Cost and limits.** A restarted node follows one status request later.
