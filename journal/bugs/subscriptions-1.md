# A subscription without a cursor delivered roots older than one that the client had seen

A model that checked a record of clients' requests against the promises found it.

**Symptom.** A client read root 96 from the leader, and subscribed without `from` on a follower that had been paused for 400 ms.
The stream began with root 87. viem subscribes like that after a reconnection, and the topic `events` did the same.

**Cause.** The cursor came from the replica's local summary, without a read barrier. A ready replica can lag by seconds.

**Fix.** Without `from`, the replica takes the cursor after a barrier.

**Test.** `TestSubscriptionWithoutCursorSkipsWhatALaggingReplicaLacks`.

**Cost.** One round trip to a majority for each such subscription. The Go client always passes `from`.
