# Two copies of an earlier release's bridge record counted as two bridges

**Found.** A model that tested the system noted it as a lead, and a Go test reproduced it. With two bridge keys and two
copies of one record, the restore did not pause releases, so a withdrawal that only the other bridge had paid could be
paid again. The second payment was not run on real programs.

**Cause.** Records of release 3 or earlier name no key, and `pauseIfIncomplete` counted each for one missing bridge.

**Fix.** Such a record counts only if there is one bridge key. Its content is merged as before. Comparing contents would
miss copies of different ages. Counting at most one would miss a copy from before an upgrade beside the upgraded record.

**Test.** `TestRecordWithoutASignerCountsOnlyForASingleBridge` fails without the fix.

**Cost.** A restore of several bridges with such a record always pauses releases, until a guardian resumes them.
