# A test of the rollup's batches was loosened

**Found.** A model that reviewed the history found it.

**Cause.** `TestBatchesGrowWithTheDurationOfASync` had its injected sync raised from 200 to 600 ms.

**Fix.** It has 200 ms again, and passed three times on a saturated machine. It hid no bug.

**Cost.** None.
