# A promotion can continue a chain that contradicts the seals (open)

**Found.** A model that read the rollup's promotion suspected it, and a Go test confirmed it. It has not been run with
separate processes. One member had built a longer chain of its own and had lost its input log, and the directories of
the other two had been copied. After `arbiter rollup promote --accept-data-loss` the first served its own chain, without
a sealed withdrawal that the other two had.

**Cause.** `selectBestSeed` compares the origins and lengths of the seeds, and never their contents with the seals.

**Why it is open.** No fix was written. Two small ones were rejected by reading:

- Ranking a node with a stored disagreement last lets false seals lose acknowledged blocks. Every current node then
  disagrees, and an old backup, which has never seen those seals, wins.
- Skipping nodes that refuse transactions has the same flaw for resolved epochs. Both also miss a node that has never
  compared its chain with the seals.

A fix must find a seal that one answering node matches and the longest one contradicts, and prefer the former only then.

**Workaround (untested).** Empty the directory of a node that has run another chain before the promotion.

**Test.** `TestPromotionPrefersTheSealedChainToALongerOne` is expected to fail.
