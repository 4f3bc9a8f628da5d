# A restore refused roots that the trusted history vouched for

**Found by** a model that tested the upgrade, and saw a restore of the second release's backup demand `--trust-unlinked-roots`.

**Cause.** The restore accepted only checkpoints as the link between two roots, whereas a bridge also accepts a pair of the
trusted history. So after one restore without checkpoints, every later one needed the flag, which waives the check of all roots.

**Fix.** A pair that the workstation's `trusted-history.json` has counts as linked.

**Test.** `TestRestoreAcceptsAnUnlinkedPairOfTheTrustedHistory`.

**Limits.** Roots that only a bridge of the second release has recorded have no such evidence. The flag stays their documented
remedy, and a backup from after the upgrade avoids it.
