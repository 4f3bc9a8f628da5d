# `withdrawal start` reported a failure after it had withdrawn

A model that tested the connectors found it.

- **Symptom:** If op-geth answered `eth_sendRawTransaction` late, the command failed with "nonce too low" or "already
  known", and a repetition withdrew again.
- **Cause:** The client sent the bytes again after its timeout, and took the answer to that copy for the outcome.
- **Fix:** `SendWithdrawal` keeps sending to every node while it looks for the receipt. It reports a failure only if
  each node was unreachable or found the transaction invalid at the first request, or has a block in which another
  transaction has the nonce. Anything else is `outcome_unknown`. The command prints the hash and the nonce first, and
  `--nonce` repeats it safely.
- **Test:** `TestWithdrawalSucceedsIfItsNodeAnswersWithAnError` and `TestWithdrawalIsRejectedOnlyIfEveryCopyWasRefused`.
- **Cost and limits:** A refusal with unknown wording, or beside a frozen node, takes the whole `--timeout` and ends as
  `outcome_unknown`.
