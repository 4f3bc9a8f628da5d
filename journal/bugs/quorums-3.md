# Two rollup nodes of five acknowledged transactions

A model that tested quorums found it, after `promote --accept-data-loss` with three of five members, of which one then died.

**Cause.** A new log's absent members are learners. The log served once its voters were a majority of the members, but Raft commits
with a majority of those voters.

**Fix.** The log serves only while a majority of its voters is a majority of all members. Once a majority has joined, the sequencer
gives votes to as many absent members as that takes. They return as voters with a lost directory do.

**Test.** `TestPromotionWithoutSomeMembersStillCommitsOnAMajorityOfAll`, which failed without the fix. The tester's script passes.

**Cost.** A few more log entries before a new log of more than three members serves.
