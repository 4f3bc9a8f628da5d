# control-outcome: `bridge pause`, `resume` and `deny` reported a plain error after they had acted

**Found by** a model that read the commands. A test with a damaged `deployment.json` confirmed it.

**Cause.** After the accepted submission, the commands read the new state and save it in the operator's record. Those errors lacked
`outcome_unknown`, and one advised repeating the command, which for `resume` can end a later pause. `governance submit` had the same plain errors.
So had `certificate revoke`, `member remove` (also for a failed revocation after the removal), and `apply` for any step after its first change.

**Fix.** They have the reason `outcome_unknown`, and say that the request was accepted. The advice after a failed save is a new backup.
`apply` reports the reason once a step is past its preconditions, even if that step has changed nothing.

**Test.** `TestBridgeControlThatHasActedFailsOnlyWithOutcomeUnknown`, which covers the failed save of a pause, a resume and a denial,
`TestAdminCommandThatHasActedFailsOnlyWithOutcomeUnknown` and `TestCommandThatHasSubmittedAnActionFailsOnlyWithOutcomeUnknown`.

## A lost reply

**Cause.** `member add`, `remove`, `transfer` and `certificate revoke` returned gRPC's own error if the connection broke after the request.
A repetition, on another replica or after a pause, could also end with a refusal that only the first attempt's success had caused.

**Fix.** Once an attempt was interrupted or had an unknown outcome, each later error of that command has `outcome_unknown`. An interrupted
request is now also repeated until `--timeout`.

**Test.** `TestAdminCommandWhoseReplyIsLostFailsOnlyWithOutcomeUnknown`.
