# A reverted transaction was shown as final

A model that tested the dashboard in a browser found it.

**Symptom.** The page advised finalizing it.

**Cause.** It ignored the receipt's status.

**Fix.** It says that the transaction failed.

**Test.** `TestRevertedTransactionIsShownAsFailed`.

**Cost.** None.
