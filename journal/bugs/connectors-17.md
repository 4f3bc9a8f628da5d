# A cut-off monitor paused the portal again

A model that tested the connectors found it.

**Symptom.** A monitor without replicas paused the portal after `bridge resume` and `l1 unpause`.

**Cause.** An alert keeps its state after an error, and the pauser took that state for current.

**Fix.** A bridge pause is a reason only if it was read recently, or since the monitor last saw the portal paused. So a
cut-off monitor still pauses once.

**Test.** `TestStaleAlertCausesOnlyOnePause`.

**Cost.** A cut-off monitor does not undo a premature `l1 unpause`, unless it knows of a wrong root.
