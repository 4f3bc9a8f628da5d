# A monitor stayed unready while it compared a backlog

**Found.** A model that tested histories saw `check history_unverified has not finished yet` for over 30 s after a volume
rollback had restarted a monitor (`history_load.py`, seed 9406, 1.2 s epochs, `retained_epochs = 32`, overloaded CPUs).

**Cause.** The check was slow, not blocked. Two stack dumps, 16 s and one restart apart, show it at epochs 70 and 74, about
50 behind. Those epochs were beyond the retention, so each takes its own call of `audit.CompareRoots`: a walk over up to
64 claims, failed reads of the pruned checkpoints, and then the root. Under that load it advanced more slowly than the
rollup. A separate check compares new epochs, and `/readyz` did not name that one.

**Check.** With less load and one rollup node, a real monitor that had missed 60 epochs with the same retention was ready
after 3.2 s, in one run.

**Decision.** No change. A monitor is not ready until it has compared all history, as the manual says.
