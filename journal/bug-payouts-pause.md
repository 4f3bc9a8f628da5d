# payouts-pause: one faulty replica ended a bridge's pause

**Found by** a model that tested payouts. A proxy removed `bridge.paused` from one replica's answers. The bridge left its pause and
credited a bond, while all three replicas were paused. It is partly fixed.

**Cause.** A majority could overrule a summary that stopped the bridge, but nothing checked a summary that let it pay.

**Fix.** The bridge asks all of `arbiter_urls` before it ends a recorded pause, and before it credits a bond payout. A majority decides.
Without one, any replica's pause counts. Requiring a majority for the resume would let lost replicas in `arbiter_urls` block it for good.

**Still open.** If the replica that the bridge reads omits a pause from its start, or omits a denial, the hold keeps running, and the bridge
credits a release that was already listed. The arbiter still refuses new claims. A fix needs a majority's summary for each renewal of the
hold's lease of 2 s, but the wait for lost replicas takes 5 s. That change was not attempted.

**Tests.** `TestOneFaultyReplicaDoesNotEndAPause` and `TestReplicaThatNeverReportsAPauseCausesNoPayout` failed before the fix.
`TestLostReplicasDoNotBlockAResume` guards the resume. `TestReplicaThatNeverReportsAPauseOrADenialCausesNoRelease` is expected to fail.

**Cost.** One more round of summaries for a resume and for each batch of payouts. It takes up to 5 s if no majority answers.
