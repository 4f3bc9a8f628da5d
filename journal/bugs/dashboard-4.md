# A withdrawal's hash was reported as unknown

A model that tested the dashboard in a browser found it.

**Symptom.** On op-geth, the page said that no withdrawal has the hash.

**Cause.** No standard method finds a withdrawal by its own hash.

**Fix.** The page asks for the L2 transaction's hash, as the command does.

**Test.** `TestWithdrawalHashIsNotReportedAsUnknownOnOpGeth`.

**Cost.** None.
