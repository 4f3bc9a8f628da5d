# KJ8, KD10, KD12: bonds were paid during a pause

**Found by** models that read the manual and the journal. One that tested the connectors took a bond from the vault during a pause.

**Cause.** Only releases checked the pause.

**Fix.** During a pause, voters sign and serve no payout certificate, relayers send no payout, and bridges record payouts without
crediting them. A denial stops none of this, so the wrong-root runbooks deny and then resume.

**Tests.** `TestPauseButNoDenialDelaysPayouts`, and the last subtest of `TestDepositFromL1ToItsPayout`.

**Cost.** A monitor's pause, and that of a restore without every record, delay bonds until a guardian resumes.

**Remains.** A stolen host can forge a log with a payout and without the pause, and honest voters sign it. Verifying each payout on
each voter was rejected: one that they can't verify, as after a restore, would lock the vault. The vault of the third release has no
pause, so a certificate from before a pause stays valid. `TestForgedPayoutWithinTheDepositsIsNotCredited` is expected to fail.
