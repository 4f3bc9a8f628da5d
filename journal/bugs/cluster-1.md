# cluster-1: a large cascade gave restarted replicas different states

**Found by** a model that tested the replicas, from reading the state machine.

**Symptom.** A wrong claim had over 1,024 children. Two of them were cancelled, with a restart of another replica after each.
The parent's conviction then gave three state hashes, and the cluster accepted no write.

**Cause.** `removeClaims` emits one event for each 1,024 elements of its input, and skips the ended claims afterwards. Three
callers passed a `claimSet`'s raw entries, which keep ended claims until a compaction or a restart.

**Fix.** From rule version 4, `removeClaims` drops the ended claims first.

**Wrong guess.** The first fix filtered in those callers under every version, on the guess that no rule version was needed
because a restarted replica already wrote that. It made [mixed releases diverge](witness-3.md).

**Test.** `TestEndedClaimsDoNotShiftTheEventsOfALargeRemoval`, in `internal/tournament`. The harness has always compared a
running machine with one that restarts before every entry, but no test had such a removal.

**Cost.** A rule version, and one more pass over each level of a cascade, which was not measured. A cluster keeps the bug until
its last replica is upgraded.
