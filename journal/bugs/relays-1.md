# After the last vanguard's removal, the rollup halted in every fallback window

A model that tested the fix of [reports-7](reports-7.md) found it. With a fallback window of 300 epochs and no vanguard left,
14 of 133 payments were refused.

**Cause.** That fix counted the fallback window only while the list of vanguards was not empty. The window outlasts the last one.

**Fix.** The node asks `Rules.RequiresEndorsement`, as the tournament does.

**Test.** `TestProductionLimitCoversTheFallbackWindowWhileThatApplies`.

**Cost.** None beyond that of reports-7.
