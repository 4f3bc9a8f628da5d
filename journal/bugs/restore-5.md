# A governance file backdated a recorded change

A model that tested the restore found it. With a current record and the action's file, a treasury change was in force
from sequence 7 instead of 10, and every audit reported a correct payout.

**Cause.** The file's copy of the action, which has no effect, replaced the recorded one.

**Fix.** A file only fills a gap in the records, and one that differs from a recorded action is an error. If no record
has the effect, a recorded payout to the new treasury or a deposit signed by the new custodian dates it.

**Test.** `TestFileOfARecordedActionKeepsItsRecordedEffect` and `TestRestoreDatesAChangeByThePayoutsToItsTreasury`.

**Cost.** None.
