# A monitor's restart cleared alerts

A model that tested the operator's tools found it. With two replicas down and the bridge paused, restarting the monitors ended
`ArbiterQuorumLost` and `ArbiterBridgePaused`.

**Cause.** Every check waited for the first answer of a majority, also the one that counts the replicas. Only two alerts were
saved, and only their checks read them.

**Fix.** The replica check starts at once. The names of the firing alerts are in `firing_alerts.json`, and a new process reports them
until their checks have run. A restored alert causes no pause, because that would bring connectors-17 back. A task of its own writes
the file, because a write inside a check would bring reports-4 back.

**Test.** `TestRestartWithoutAMajorityClearsNoAlert` times out without the fix.

**Cost.** One small file. A crash loses a change of the last `interval`.
