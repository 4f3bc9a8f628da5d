# runbooks-11: the audit's first violation named a correct epoch

**Found by** a model that tested the runbooks.

**Symptom.** With the relayer down and a wrong root in epoch 3, the first `VIOLATION` line named the undelivered epoch 1.

**Cause.** Violations were sorted by the name of their subject.

**Fix.** The first root that differs from the rollup's comes first, and the JSON report has it as `firstWrongEpoch`.

**Test.** `TestWrongRootWithoutACertificateIsAViolation`, in `internal/audit`.

**Cost.** None.
