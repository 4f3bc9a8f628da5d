# tournament-7: a forged proof in a later epoch raised no `forged_proof`

**Found by** a model that tested the tournament, the agents and the executors.

**Symptom.** A false receipt convicted the correct claim of the second pending epoch. The monitor raised only
`wrong_claim_endorsed`, and named no executor.

**Cause.** The elimination cancelled the correct claim of the first epoch, and the monitor examined only that one.

**Fix.** It examines the later correct claims too, up to the first that was never proposed.

**Test.** `TestForgedProofAfterACancelledClaim`, in `internal/agent/monitor`.

**Cost.** Each check makes one query for each removed correct claim. A healthy deployment has none.
