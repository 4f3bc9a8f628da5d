# A prover on a pruned, uncertified parent let a wrong root resolve

A model that tested the fixes to the agents found it. The fix of KD50 caused it.

**Symptom.** The voters' rollup node was down, so the last resolved root had no certificate. A prover whose node had pruned
that root proposed nothing, and a wrong child resolved.

**Cause.** The prover opposed the rival only with all S receipts, which took longer than W / 2. An unconfirmed parent disabled
the proposal at W / 8, so missing evidence counted as a wrong parent.

**Fix.** The prover checks segment 0 first. It proposes at W / 8 unless its executors refuse that job, as they do for a wrong
pre-root before they prove anything. Waiting for the receipt of segment 0 would fail if P is long or the executors are down.

**Test.** `TestProverWithoutReceiptsOpposesARivalOnAnUncertifiedPrunedParent`.

**Cost.** If the pruned parent is wrong and no executor answers by W / 8, the prover extends it to block a rival. After a late
start it waits about 400 ms for that answer. If the parent is correct, but the executors have only wrong data, it still waits
for the certificate, as a proposer always does.

**Still open.** Without a certificate, a node's root or an executor's answer, a correct pruned parent and a wrong one look the
same. Waiting lets a wrong rival resolve on the former, which `correct_root` forbids. On the latter every child is wrong, so
proposing changes no outcome for the roots. `TestProverWithoutExecutorsDoesNotExtendAWrongPrunedRoot` is the expected failure.

**Failed attempt.** A prover that waits on every unknown parent passes that test, and fails the regression test above. A voter's
`getStatus` can report a disagreement, but acting on it would let the voters' rollup nodes silence a prover whose own are correct.

A reference rollup node keeps the last root of every epoch, so the trigger needs an OP Stack chain.
