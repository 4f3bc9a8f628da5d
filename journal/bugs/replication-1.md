# A window elapsed while every replica refused writes

**Found.** A model that tested replication found it. At a round trip of 1 s every submission got `no_quorum`, a window
of 20 s ran out, and a wrong root resolved.

**Cause.** Readiness needs a read confirmed within 850 ms, but Raft commits on slower links. The leader stopped its
clock only for a hash mismatch.

**Fix.** The clock runs only while a majority of the voters is ready. A peer counts for 500 ms after its last answer.

**Test.** `TestLogTimeStopsWithoutAReadyMajority` fails without the check. The original case and its control resolve the
correct root.

**Cost.** After an outage, time resumes up to one ping (100 ms) later. Windows take longer once round trips exceed 400
ms.

**Attempts and limits.** The leader's own readiness was rejected as the condition, because followers become unready
first.
