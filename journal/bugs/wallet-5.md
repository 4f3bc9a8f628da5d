# `withdrawal status` needed all rollup nodes to report an absent withdrawal

A model that tested the wallet commands found it. The fix of [KJ3](KJ3.md) caused it.

- **Symptom:** With one of three nodes down, an unknown hash gave "no majority of the rollup nodes agrees".
- **Cause:** "Not found" counted as a failure, so with the dead node's error the query ended before the third answer.
- **Fix:** A node without the withdrawal counts as one that is still expected to answer. As a vote, a lagging node's
  answer would stand for 5 s.
- **Test:** `TestMajorityConfirmsTheAbsenceOfAWithdrawalWhileANodeFails`.
- **Cost and limits:** If one node is down and the other two disagree, the command waits for their agreement until
  `--timeout`.
