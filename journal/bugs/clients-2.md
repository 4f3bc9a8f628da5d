# A rejection was reported for a saved submission

A model that tested the clients found it, and reproduced the related KD42.

**Symptom.** `arbiter propose` exited with `epoch_not_sealed` although its hedged copy had been saved. In KD42 a delayed
first copy acted after the command had exited with `insufficient_bond`.

**Cause.** The client settled a delivery at the first rejection, and ignored its copies without an answer.

**Fix.** A rejection beside such a copy is now `outcome_unknown`, also in a later call of the same client. The exceptions are
causes that never pass, such as `eliminated`. Agents and sealers read the cause with `client.GetRejection`. Waiting for every
copy was rejected, because a dead replica never answers.

**Test.** `TestRejectionIsInconclusiveWhileACopyCanStillAct`. `TestCallsFailOver` expected a final rejection of a seal that a
silent link still held, which is this bug, so it now reads the same reasons with `GetRejection`.

**Cost.** More `outcome_unknown` after a failover, and up to 65,536 remembered signatures a client. A new process does not
know an earlier one's copies. Only a signed expiry, which is a new rule, could bound how long a proxy may hold one.
