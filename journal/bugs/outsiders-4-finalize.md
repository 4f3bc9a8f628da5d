# outsiders-4: `l1 finalize` exited during a pause or a rollup node's restart

**Found by** a model that tested the outsiders' commands. If either fault lasted until the root reached L1, the command failed long before
its `--timeout`. A repetition was safe.

**Cause.** Only the search for the game was repeated. Building and simulating the proof had one attempt.

**Fix.** The command waits until it has a game and a proof, and the portal is not paused. A pause that begins between that check and the
proof's inclusion still ends it.

**Test.** `TestL1FinalizeWaitsForAPauseAndARollupNodeBeforeItsProof`.
