# A repeated installer restarted nothing

A model that tested the operator's tools found it.

- **Cause:** Pending restarts were only in memory.
- **Fix:** A marker file precedes each change, and outlasts the restart.
- **Test:** `TestInstallerCompletesAnInterruptedRun`.
- **Cost and limits:** An instance may restart twice.
