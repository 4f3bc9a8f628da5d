# `l1 finalize` failed after a reorganization

**Found by** a model that tested the L1 commands and listed it as a lead. A test on geth confirmed it.

**Cause.** If a reorganization removed the game or the proof between the command's reads and its transaction, that reverted, and the
command ended.

**Fix.** After a failure it starts again if the chain no longer has the block of those reads. Repeating after every revert was rejected,
because it could spend gas without end.

**Test.** `TestL1FinalizeContinuesAfterAReorganizationHasRemovedItsGame`.
