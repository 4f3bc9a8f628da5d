# tournament-5: a guest starved an outside prover

**Found by** a model that tested the tournament, the agents and the executors.

**Symptom.** A guest queued 120 jobs and then the outsider's, and the outsider still waited after 30 of them.

**Cause.** A shared task was ranked by its first caller alone.

**Fix.** A task has a position in each caller's queue, starts at the first of those turns, and uses that caller's share.
Guests' positions don't count for a job of the deployment's own provers, or a guest could reorder those.

**Test.** `TestGuestDoesNotDelayAnotherGuestsJobByRequestingItFirst`, in `internal/executor`.

**Cost.** A scheduling decision scans each task's callers, which the budget of guest calls limits.
