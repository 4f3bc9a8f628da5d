# GetRecentRoot went backward after a failover

A model that tested the clients found it.

**Symptom.** The client returned epoch 2 as resolved from `GetSummary`, and then the root of epoch 1.

**Cause.** Only certified roots raised the `seenEpoch` that the call sends.

**Fix.** Summaries, epochs, claims, events, releases, transitions and statuses raise a second counter, and the call
sends the higher one. Raising `seenEpoch` itself, as the report suggested, would let one false summary make every later
response invalid, which would stop a bridge.

**Test.** `TestRecentRootIsNotOlderThanAnyResult`.

**Cost.** After a false report, that client's recent reads take a round trip to a majority.
