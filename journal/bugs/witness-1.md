# An outage of the arbiter hid a seal from a rolled-back node

A model that tested the fixes to rollup nodes found it. With one replica left, a rolled-back node elected a lagging one
after 5 s, and a paid withdrawal was lost.

**Cause.** The fix of withdrawals-1 read seals only from the summary, which needs a majority, and counted its timeout from
the start.

**Fix.** `getStatus` reports a replica's own `sealedEpoch`, and the node uses the highest one. The timeout starts at its
first contact with the candidate.

**Test.** `TestRestartedRollupNodeGivesNoMajorityToAPausedSequencerThatLacksSeals`, with one replica left.

**Cost and limits.** The block is still lost if no reachable replica or member has its seal, or if that replica runs an
earlier release. Requiring every member was dropped, because one dead host and one restart would then stop the rollup in an
outage. One lying replica can delay that election until the outage ends.
`TestSealedBlockSurvivesARollbackWithoutAReachableWitness` shows the remaining loss, and is expected to fail.
