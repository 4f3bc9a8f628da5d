# clients-13: no heartbeat while a root awaited its certificate

**Found by** a model that tested the clients.

**Symptom.** A subscription with a heartbeat of 50 ms was silent for 1.25 s.

**Cause.** It waited for the prefetch of the whole range, without its timer.

**Fix.** It sends the roots that are loaded, and otherwise waits for the feed's signal with its timer. A failed prefetch
still ends it, so that the client tries another replica.

**Test.** `TestUncertifiedRootDelaysNeitherHeartbeatsNorEarlierRoots`, in `internal/node/api`.

**Cost.** One more look-up in the cache for each update. A subscriber that is over 256 epochs behind still waits for its own
request.
