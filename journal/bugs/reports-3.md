# A stalled log reader froze services

A model that tried public bug reports of similar systems found it.

**Symptom.** With a full pipe as standard error, the prover and the monitor stopped, a wrong root resolved, and neither
exited at SIGTERM.

**Cause.** Every record was written synchronously.

**Fix.** All services log through one bounded queue. A caller waits up to 10 ms for an idle output, so that a crash normally
loses no record, and never behind a blocked one.

**Test.** `TestServiceRunsAndExitsWhileStandardErrorIsBlocked`.

**Cost.** Records beyond 4 MiB are dropped and counted. An exit can wait 4 s. The Go runtime still writes a panic directly.
