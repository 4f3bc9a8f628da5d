# `l1 finalize` depended on geth's format of revert data

A model that tested the wallet commands found it. The fix of [connectors-5](connectors-5.md) caused it.

- **Symptom:** Through a node that answers "Reverted 0x00", a withdrawal without ETH waited until `--timeout`.
- **Cause:** Only one byte of revert data showed that a payment leaves the portal's balance unchanged.
- **Fix:** If the guard's simulation fails, the command simulates a guard with the opposite condition. Only its success
  selects the plain call, so no error of a node removes the guard.
- **Test:** `TestWithdrawalWithoutValueIsFinalizedThroughANodeThatOmitsRevertData`.
- **Cost and limits:** One more L1 request for such a withdrawal.
