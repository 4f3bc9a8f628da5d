# A timeout was reported as pruning

A model that checked the promises against the code found it.

- **Symptom:** In a unit test only: one node had pruned a block, the context ended before the other answered, and the
  error wrapped `ErrPruned`.
- **Cause:** `queryNodes` filtered that error only if its context was still active.
- **Fix:** It filters it in both cases.
- **Test:** `TestCancelledQueryDoesNotReportOneNodesPruning`.
