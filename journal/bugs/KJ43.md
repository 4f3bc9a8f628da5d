# KJ43: under rule version 2, revoking the last vanguard ended the fallback window

**Found by** reading this journal, which listed it. A model confirmed it on the state machine.

**Symptom.** After that revocation, a lone wrong claim resolves after one window. `governance draft` printed only a warning.

**Cause.** Version 2 derives the rule from the list of vanguards, and version 3 is the first to remember that there was one.
A cluster stays at version 2 while a member of the second release remains, also a dead one.

**Fix.** `draft` refuses the action under version 2, and names the two that keep the window. The urgent one is a revocation as
compromised that appoints any other address, which needs no bond for that. The rule itself can't change: replicas of the
second release would compute another state hash for the same log.

**Test.** `TestRevocationMustKeepTheFallbackWindowUnderVersion2` compares each decision with the state machine's result. It fails
without the check, but passed when `draft` did not call it. `TestDraftRefusesToEndTheFallbackWindowUnderVersion2` fails then.

**Cost.** The urgent action orphans the pending claims and stops resolution for one notice period.

**Still open.** Governors who sign an action that another program has drafted get the released rule. Rejecting it in the state
machine was tried, and fails `TestVersion2WritesArePinned`. A refusal before the log would bind only the upgraded replicas, and
would hold back the other keys of a signed, urgent revocation. `TestRevocationFromAnotherProgramKeepsTheFallbackWindow` is the
expected failure.
