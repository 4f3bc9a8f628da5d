# Two concurrent `withdrawal start` commands reported one withdrawal

A model that tested the commands found it.

- **Symptom:** Six commands in three concurrent pairs succeeded, and withdrew three times.
- **Cause:** Both commands of a pair signed the same bytes, which the rollup takes for a retry.
- **Fix:** The calldata ends in 8 random bytes, which are no part of the withdrawal. One of the two commands fails, and
  says that it has withdrawn nothing. It takes no new nonce by itself, because a false refusal would then withdraw
  twice.
- **Test:** `TestOnlyOneOfTwoEqualWithdrawalsWithOneNonceSucceeds`.
- **Cost and limits:** 8 bytes of calldata. The user repeats the command that failed.
