# KD11: one executor key can force a new deployment

It was known from reading. **Not fixed.** On real processes with a window of 8 s, three false validity proofs in a row resolved
nothing, because the prover convicted each claim. So the provers or their executors must also fail for a window.

The proposed rule, that such a claim waits for its fallback deadline, was not implemented. It would delay an epoch by seven days
after an outside prover has corrected a wrong vanguard, and it misses a proof that precedes the first vanguard's proposal.
`TestOneExecutorKeyCannotResolveAWrongRoot` shows the remainder.
