# Intact rollup nodes left their log for an emptied node's

**Found.** A model that fixed the consensus bugs saw `TestEmptiedMemberThatListsOnlyItselfRejoinsItsGroup` hang in 14 of
36 runs on a loaded machine. Both intact nodes discarded their logs at their start, and joined the emptied node's.

**Cause.** `isSuperseded` used the flushed membership before the log had been replayed. In a young log that has only
the creator as a voter, so the creator alone was a majority that ran another log.

**Fix.** An intact log is never superseded before its replay.

**Test.** That test, which depends on a race, then passed 30 of 30 runs under similar load.

**Cost.** None.
