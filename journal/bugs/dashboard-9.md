# Block 0 had a countdown before epoch 1 resolved

A model that tested the dashboard in a browser found it.

**Symptom.** It showed "Claimable in 20s".

**Cause.** The page checked epoch 0, although those withdrawals are proven against epoch 1.

**Fix.** It checks epoch 1.

**Test.** `TestBlockZeroHasNoHoldCountdownBeforeEpochOneResolves`.

**Cost.** None.
