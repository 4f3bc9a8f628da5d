# A block that did not exist was reported as resolved

A model that tested the clients found it.

**Symptom.** `arbiter roots --block 1000` accepted the certified root of block 8 from a mock replica.

**Cause.** The command verified the epoch that the replica named. It verified nothing for the state `resolved` without a
root.

**Fix.** `GetEpoch` and `GetRootForBlock` refuse a result with another epoch or block number, or whose root contradicts
its state, and fail over.

**Test.** `TestEpochMustAnswerTheRequest`.

**Cost.** None.
