# A forwarded entry took effect after its retry was rejected

**Found.** It was a documented limit, and a model that tested replication reproduced it with a link cut of 1 s.

**Cause.** The leader appended a proposal of its term however late it arrived, while the sender had already answered
`outcome_unknown`.

**Fix.** Appends and heartbeats carry the leader's uptime, and a forwarded proposal a deadline on that clock. The leader
drops a late one, and the sender reports nothing before the deadline. The lifetime is 850 ms by default, plus 0.5 s for
each queued MB, up to 5 s. A non-voting replica always uses 5 s.

**Test.** `TestDelayedProposalHasNoEffectAfterItsOutcomeWasReported` fails without the deadline. The original case (five
attempts) and its control pass.

**Cost.** `outcome_unknown` can come up to one lifetime later. The deadline applies only between upgraded replicas.

**Attempts and limits.** A copy that is already in the log can still commit, and one whose sender stops stays valid for
its lifetime. The client therefore keeps reporting `outcome_unknown` after a rejected retry.

Rule version 5 lets a proposal sign an expiry, which closes the rest for those that do: see [final-rejections.md](../final-rejections.md).
