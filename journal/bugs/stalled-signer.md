# A voter's stalled disk delayed a certificate by 300 ms

**Found.** Fault seed 1 exceeded `delay_bound` by 89 ms, in one of five runs on six cores each.

**Wrong guess.** A leadership transfer had just run, but the epoch had resolved on time, 292 ms before its root was served.

**Cause.** After a change of the voters, a certificate waits up to 300 ms for the majority of each earlier set whose
voters answer pings. A voter with a stalled disk answers, but can't sign. The timing fits this wait; no trace confirms it.

**Fix.** A voter whose running fsync is 50 ms old doesn't count, and the wait looks at the voters every 20 ms.

**Test.** `TestEarlierSetDoesNotWaitForAVoterWithAStalledDisk` fails without the condition on the fsync.

**Cost.** Beside a slow disk, a client that pins an earlier set more often needs a second request.
