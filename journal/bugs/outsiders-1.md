# outsiders-1: one failed request made `withdrawal claim` abandon a claimable root

**Found by** a model that tested the outsiders' commands. A proxy answered one `eth_getProof` with HTTP 502. The command then waited for
the last sealed epoch, or reported `root_denied` if that one was denied, while the withdrawal was claimable.

**Cause.** Any failure counted as pruned state, and the proof for the later epoch was kept.

**Fix.** While the later root is not claimable, each attempt tries the withdrawal's own epoch again. The later root's denial is final only
if the nodes report the own epoch as pruned, or that one is denied too. Falling back only after a known pruning error was rejected, because
other execution clients word that error differently.

**Test.** `TestClaimReturnsToItsFirstEpochOnceANodeProvesIt`.

**Cost.** One more request to each rollup node for each poll of a withdrawal whose epoch is pruned.
