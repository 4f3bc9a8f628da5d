# A restore's runbook ended a guardian's pause

**Found.** A model that tested the restore found it. A restore with two records of the third release replaced a guardian's pause with
its own, and the manual said to resume. It was a regression of [record-without-signer](record-without-signer.md), but a missing
record had the same effect before.

**Cause.** The state has one pause. The restore kept the earlier note in it, but neither its report nor the runbook said so.

**Fix.** The report quotes every cause of the pause, and the runbook resumes only once all have ended. Separate pauses would need a
new rule and format, so one `bridge resume` still ends both.

**Test.** `TestRestoreReportsThePauseThatItReplaces`. The original case passes with and without its trigger.

**Cost.** None.
