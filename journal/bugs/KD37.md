# A second repair of the chain store needed an operator

The manual described it, and a model that tested withdrawals reproduced it. The node exited at every start while
`chain.damaged` existed.

**Cause.** The rename had one target.

**Fix.** Later damage replaces `chain.damaged.latest`.

**Test.** `TestMemberRepairsDamagedTablesRepeatedly`.

**Cost and limits.** Up to two damaged stores stay on disk.
