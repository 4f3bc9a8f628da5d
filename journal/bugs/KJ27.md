# KJ27: an import accepts a rolled-back bridge of the first release

**Found by** a model that reviewed durability, by reading. It is open.

**Cause.** Under rule version 1 only that bridge knows its releases. After a rollback of the whole volume, its files equal those of a
bridge that stopped at that time, and the arbiter has no count to compare. So no check can tell them apart.

**Test.** `TestImportRefusesARolledBackRecordOfTheFirstRelease` is expected to fail.
