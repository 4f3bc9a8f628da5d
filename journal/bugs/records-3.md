# `--applied` also ended a later change's notice period

A model that tested the restore's fixes found it. With two signed files and `--applied 1 --pending 2`, action 2 was in
force as soon as the replicas were ready.

**Cause.** The restore dated action 2 only 64 ms after action 1, and then advanced the time by a whole notice period.

**Fix.** Before it dates a change, it advances through the notice periods that a flag, the ledger or a later signature
shows to have ended. It stops 64 ms before a change that a remaining action may precede, such as one of the old governors.

**Test.** `TestEndedNoticeDoesNotShortenThatOfALaterChange`.

**Cost.** In that last case the notice period is shorter by about 64 ms for each earlier change.
