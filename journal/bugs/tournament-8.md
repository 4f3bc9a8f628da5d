# Agents proposed late after a long partition

A model that tested the tournament found it.

**Symptom.** Proposals came 7 to 9 s after a partition of 53 s from the rollup node had ended.

**Cause.** The one request in flight waited for the backoff of its SYN.

**Fix.** HTTP clients hedge their dials every second, with the code that the gRPC clients already had. The case then proposed
after 0.2 s.

**Test.** `TestRequestDoesNotWaitForABlockedDial` in `wire/httpconn`, whose transport the agents use.

**Cost.** One more SYN a second for each pending dial.
