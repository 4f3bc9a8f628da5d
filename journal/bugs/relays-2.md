# Public storage proofs delayed those of the priority URL

**Found.** A model that tested the fix of history-3 found it: a priority proof took 5.4 s instead of 6 ms.

**Cause.** A proof at a tag gave up its CPU slot to wait for a majority, and then took one mutex for both lanes.

**Fix.** It takes a slot of its own lane again.

**Test.** `TestSlotThatIsAcquiredAgainBelongsToTheLaneOfItsCall`, and the tester's script.
The test fails if both lanes share one slot in `AcquireSlot`.

**Cost.** None.
