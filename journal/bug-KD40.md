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

**What remains.** The second loss. A new leader that made up the time could take it from a window in which nobody could
submit, so safety needs the loss. The check is unchanged.
`TestLeaderChangesDoNotStretchAWindow` is the expected failure: five transfers of the leadership lose over 250 ms.
