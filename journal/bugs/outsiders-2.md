# outsiders-2: a command that could not print its result reported a plain error after paying

**Found by** a model that tested the outsiders' commands. With standard output on a full disk, `l1 deposit` and `withdrawal start` paid
and then failed with a plain error. The manual permits a repetition after such an error, and it paid again.

**Cause.** The commands returned the writer's error unchanged.

**Fix.** Every failure to print a result is `outcome_unknown`. These two commands add the flags for a safe repetition.

**Test.** `TestL1DepositThatCannotPrintItsResultCanBeRepeated`.
