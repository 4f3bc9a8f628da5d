# cluster-1: a large cascade gave restarted replicas different states

**Found by** a model that tested the replicas, from reading the state machine.

**Symptom.** A wrong claim had over 1,024 children. Two of them were cancelled, with a restart of another replica after each.
The parent's conviction then gave three state hashes, and the cluster accepted no write.

**Cause.** `removeClaims` emits one event for each 1,024 elements of its input, and skips the ended claims afterwards. Three
callers passed a `claimSet`'s raw entries, which keep ended claims until a compaction or a restart.

**Fix.** Those callers pass only the pending claims, which is what a replica that has just restarted did. The other uses of
the raw entries filter them, or only choose between two sorts with equal results.

The report suggested filtering inside `removeClaims`. That would also change the events whenever one proof both cancels and
orphans a claim, where all releases agree, and so would need a rule version.

**Test.** `TestEndedClaimsDoNotShiftTheEventsOfALargeRemoval`, in `internal/tournament`. The harness has always compared a
running machine with one that restarts before every entry, but no test had such a removal.

**Cost.** One more read of each child in a cascade. During a rolling upgrade, a replica of an earlier release can still differ
in such a removal. The replicas in the minority then fetch the majority's state.
