# A partitioned bridge answers `null` for a release that another bridge has paid

**Found.** A model noted it as a lead. It follows from `rpcService.GetRelease`, and was not run.

**Cause.** Once a bridge has caught up after its start, it answers from its own record.

**Decision.** Unchanged, because it breaks no promise. The manual says that a bridge learns of another's release by polling,
and promises `recovering` only until it has caught up after a start. A claim that follows such an answer can't pay twice,
because the arbiter accepts each withdrawal hash once. `arbiter_getRelease` gives the current answer.
