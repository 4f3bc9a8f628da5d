# payouts-pause: one faulty replica ended a bridge's pause

**Found by** a model that tested payouts. A proxy removed `bridge.paused` from one replica's answers. The bridge left its pause and
credited a bond, while all three replicas were paused.

**Cause.** A majority could overrule a summary that stopped the bridge, but nothing checked a summary that let it pay.

**Fix.** The bridge asks all of `arbiter_urls` before it ends a recorded pause, and before it credits a bond payout. A majority decides.
Without one, any replica's pause counts. Requiring a majority for the resume would let lost replicas in `arbiter_urls` block it for good.

**Second fix.** A replica could still omit a denial, or a pause from its start. The hold then kept running, and the bridge credited a listed
release. The bridge now asks all replicas before it credits a release or counts a hold as passed. Asking for each renewal of the hold's lease
was rejected: the lease has 2 s, and the wait for lost replicas takes 5 s. A separate poller asks every second instead, and the others ask
only once it has seen a pause or a denial that the record lacks. A majority's denial also replaces a lower one of a faulty replica, which
had blocked the earlier epochs.

**Tests.** `TestOneFaultyReplicaDoesNotEndAPause` and `TestReplicaThatNeverReportsAPauseCausesNoPayout` failed before the first fix.
`TestReplicaThatOmitsAPauseOrADenialCausesNoRelease`, `TestReleaseThatIsListedRightAfterAnOmittedPauseIsNotCredited` and
`TestFaultyReplicaDoesNotExtendADenialToEarlierEpochs` failed before the second. `TestLostReplicasDoNotBlockAResume` and
`TestOtherReplicasThatAreSilentOrFaultyStopNeitherTheHoldNorARelease` guard availability.

**Cost.** One more round of summaries every second, for a resume, and for each batch of payouts, releases or ended holds. It takes up to 5 s
if no majority answers.
