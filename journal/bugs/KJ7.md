# A stolen rollup certificate forks the reference rollup

A model that reviewed the code found it (also KD19). It is only partly fixed.

**Cause.** Raft trusts its members. A node installed any ready peer's snapshot, and applied any batch that started at the end of
its log, even one with inputs for earlier blocks or with an earlier last block. Its executed blocks never changed, but the log
is what a new or repaired node executes.

**Fix.** A batch takes effect only if it extends the log. A node compares each snapshot with the inputs that its own log has
committed, also if that log is suspect, and refuses one that lacks or changes any (`Options.GuardSnapshot`). It then reports a
disagreement. It accepts a log with another cluster ID that a majority of its members runs, because only a promotion with data
loss creates that. Appends that contradict a committed entry were already dropped ([replication-5](replication-5.md)).

**Rejected.** Comparing the snapshot with the executed blocks would keep a node that once ran alone out of the group, and would
miss the blocks that are committed but not executed.

**Tests.** `TestFaultyBatchReplacesNoCommittedBlock` and `TestNodeRefusesASnapshotThatContradictsItsCommittedBlocks`.
`TestNodeThatMissedAPromotionAcceptsTheNewLog` guards the exception.
They fail without the check of batches, without the guard and without the exception, in that order.

**Cost.** A node reads its inputs once before each snapshot. After an undetected rollback of the others, the node with the lost
blocks no longer votes, and the operator must rebuild it, as its disagreement already required.

**What remains.** A thief with one of three votes is a majority with each honest node in turn, and can send them different
blocks. No node can see that alone, and tolerating it takes four nodes and a Byzantine protocol.
`TestStolenCertificateCannotForkTheChain` shows it, and is expected to fail. By reading, the thief can also pose as a promotion
to a node without a majority, because `DiscardLog` carries no operator's signature. That node keeps its executed blocks.
