# tournament-6: a restarted executor never got the job again

**Found by** a model that tested the tournament, the agents and the executors.

**Symptom.** One executor stalled, and the other took the job and was restarted. The epoch was unresolved after 60 s.

**Cause.** An executor that had failed a job got no further offer while any attempt was open.

**Fix.** Beside a stalled or queued attempt it gets another, once its health check passes: after 1 s if it was unavailable or
had no data, and otherwise after a minute. Likewise, a stalled job was offered only for an idle slot, which a busy executor
never has for a guest. It now joins that executor's queue.

**Tests.** `TestRestartedExecutorGetsAStalledJobAgain` and `TestStalledJobWaitsInTheQueueOfABusyExecutor`, in
`internal/agent/prover`.

**Cost.** One call a second for each stalled job and executor without its data.
