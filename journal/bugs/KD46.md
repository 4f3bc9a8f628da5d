# A second node acknowledged transactions on its own chain

The manual described it, and a model that tested withdrawals reproduced it. A node without `[replication]` acknowledged a
withdrawal that the settling chain lacked.

**Cause.** A disagreement only raised an alert.

**Fix.** A node refuses transactions and current reads if no majority has its blocks, if it contradicts the seal of a
resolved epoch, or if it is a sole member and contradicts any seal. The sequencer repeats the check of the seals for each
batch.

**Test.** `TestSoleNodeKeepsRefusingTransactionsOnAChainThatContradictsTheSeals` and
`TestNodeWithAnotherHistoryConfirmsNothingAfterARestartOrAsTheSequencer`.

**Alternatives.** Refusing in a group for every seal was dropped, because a stolen sequencer key would stop the rollup.

**Cost and limits.** A false seal stops the transactions of a sole node until it is voided. A second node still acknowledges
while no seal contradicts it, or without `[sequencer]`. No command exports the transactions of a diverged node.
