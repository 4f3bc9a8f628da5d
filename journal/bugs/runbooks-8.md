# An import after a restore ignored the bridge's payouts

A model that tested the runbooks found it. The import succeeded, and a paid bond was withdrawn again.

**Cause.** The import read only releases.

**Fix.** It fails if the arbiter lacks an executed payout, and says to restore with that record.

**Test.** `TestImportAfterARestoreRepeatsADenialAndReportsALostPayout`.

**Cost and limits.** The arbiter can list the bond again before the bridge returns, because nothing else knows of the
payout.
