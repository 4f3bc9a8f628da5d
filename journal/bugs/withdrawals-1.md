# A rolled-back rollup node helped to replace sealed blocks

A model that tested withdrawals found it. One node was cut off while two others acknowledged a withdrawal, which was sealed
and paid. One of those stopped, and the other started from a volume snapshot. It elected the cut-off node, and the sender
had the funds again.

**Cause.** Only campaigns were compared with the seals, and only until the first success. The rolled-back node voted
unchecked.

**Fix.** Until its incarnation has caught up, a node campaigns and votes only for a log with the last sealed block
(`Options.CanVoteFor`). After 5 s without the arbiter it uses the seal that the members report. A complete group overrides
unresolved seals, and a stored disagreement overrides the seals that caused it.

**Test.** `TestRestartedNodeVotesForNoCandidateThatLacksASealedBlock`. `TestMajorityResumesAfterItHasSeenFalseSeals` and
`TestRestartedNodeVotesDuringAnOutageOfTheArbiter` guard availability, and passed before too.

**Alternatives.** Checking every campaign was considered and dropped: a false seal and a dead sequencer would then stop two
intact nodes.

**Cost and limits.** A restarted node votes up to 5 s later in an arbiter outage. If false seals arrive while it is down and
another member stays down, the group waits for that member or the governors. A virtual machine that resumes from a memory
snapshot has not restarted, and is not checked. `Status` has two more fields.
