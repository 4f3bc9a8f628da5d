# Leader changes stretched a window past `delay_bound`

**Found.** Fault seeds 88109 and 88112 exceeded the limit, by 14 and 93 ms in the third release. With the fix of
replication-1 they exceeded it by 433 and 197 ms.

**Wrong guess.** `stolen_keys` was active in both, but its freeze is not the cause.

**Cause.** Comparing each result's arbiter time with its acknowledgement's real time shows two losses:

1. After a restart, arbiter time stood still for up to 170 ms while writes were acknowledged. The leader counts ready
   voters from pings, which were 100 ms apart.
2. Each leader change loses the time since the last entry, which the rules never make up. The check excludes only
   stalls of 200 ms or more. In 88109, `overlapping_faults` causes four or five changes within one window of 3 s.

**Fix.** A peer that answers that it is not ready is pinged every 10 ms.

**Test.** `TestOnlyAPeerThatAnswersUnreadyIsPingedSooner`, and the unchanged seeds on six cores each. 88112 passed five
times of five. **88109 still failed four times of five,** by 171 to 376 ms.

**Cost.** Up to 100 pings a second to each unready peer.

**What remained.** The second loss. A new leader that made up the time could take it from a window in which nobody could
submit, so safety seemed to need the loss.

## Rule version 5: a bounded time credit

A new leader now continues its predecessor's clock. It adds the time since the last entry reached it, which never exceeds the real time
between two entries, and stays within the predecessor's cap. It adds nothing after 1 s without an entry. The entry that carries the credit is
marked, and the state machine refuses to offer more than 1 s in all while any one claim is pending.

| option for the limit | why not |
|---|---|
| a token bucket in each leader's memory | a restart forgets it, and a conservative restart has no credit for a whole window |
| a sliding window of W in the state | it would take 1 s for each W from a fallback window of 7 days |
| **the credits since the oldest pending claim's proposal, in the state** | chosen. It is exact for every kind of window |

| build | `delay_bound` margin of seed 88109, six cores |
|---|---|
| no credit | -245 ms |
| a credit if a majority is ready and the leader has seen the last entry arrive | -375 ms: it was hardly ever granted |
| with the three changes below | 238 and 265 ms |

Those three were not measured alone. Right after an election no majority is known to be ready, so that condition is gone. A restarted voter
campaigns first and has seen no entry, so a voter with an equal log sends it its own reading. And the clock stood for 110 ms after a restart, while
pings waited for their interval: a ping now follows a reconnection at once, and an unready replica pings every 10 ms.

**Tests.** `TestLeaderChangesDoNotStretchAWindow`, which was the expected failure, `TestLeaderChangesTakeAtMostOneSecondFromAWindow` and
`TestTimeCreditsTakeAtMostOneSecondFromEachClaim`.

**Limits.** Changes beyond 1 s for one claim count as outages, and delay it. The credit includes up to 80 ms before each change in which the old
leader still served, so an idle cluster spends it on about twelve transfers or two frozen leaders. Time in which the leader waits for a ready
majority is not made up.
