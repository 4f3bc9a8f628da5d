# integrators-2: one unanswered L1 request blocked `l1 pause`

**Found by** a model that tested the integrators' interfaces. The command waited for its whole `--timeout`, an hour by default.

**Cause.** Services limit a round of requests, but commands had no limit on a request.

**Fix.** Every L1 client repeats a request after 4 s, and then at doubling intervals. The first outcome wins. A plain timeout was
rejected, because a slow node could then never answer.

**Test.** `TestUnansweredRequestIsRepeatedAndASlowAnswerIsAccepted`.

**Cost.** A node that needs more than 4 s gets copies of the request.
