# KD57: a failed payment could show as `finalized`

**Found by** a model that read the manual. A unit test asserted the behaviour.

**Cause.** The portal stores no result, and without the log the state was `finalized` with a note.

**Fix.** That state is now `outage`, like any other that the L1 node can't tell.

**Test.** The row with `IsFinalized` alone in `internal/bridge/withdrawal/portal_test.go`.

**Cost.** A paid withdrawal whose log the node has pruned shows as `outage` too.
