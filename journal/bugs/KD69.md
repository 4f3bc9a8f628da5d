# A test of the rollup's batches was loosened

**Found.** A model that reviewed the history found it.

**Cause.** `TestBatchesGrowWithTheDurationOfASync` had its injected sync raised from 200 to 600 ms.

**Fix.** It has 200 ms again without the race detector, and passed three times on a saturated machine. It hid no bug.

**Failed attempt.** With 200 ms and the race detector, it counted 76 and 82 syncs against a limit of 96, and 101 on a
saturated machine. A batch holds what is executed during one sync, so the count measures the CPU. That build keeps
600 ms, and it is the one that CI runs.

**Cost.** None.
