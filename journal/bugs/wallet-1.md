# The payment guard used the gas of a messenger's target

A model that tested the wallet commands found it. The fix of [connectors-5](connectors-5.md) caused it.

- **Symptom:** `l1 finalize` exited with status 0 for a message with a minimum gas of 0 whose target needs 500,000. The
  ETH stayed in the messenger.
- **Cause:** The guarded transaction kept the gas estimate of the plain call. The messenger catches its target's
  failure, so the guard saw ETH leave the portal, and the portal reported success.
- **Fix:** `GuardPayment` estimates the guarded transaction from the estimation address. `checkPayment` fails on
  `FailedRelayedMessage`, and on a receipt without a finalization.
- **Test:** `TestGuardedPaymentLeavesAMessengerTheGasOfItsTarget`.
  `TestWithdrawalIsUnpaidWhileItsMessengerKeepsAFailedMessage` expected no error for a failed message, and now requires
  one.
- **Cost and limits:** No further request. A target whose state changes after the simulation can still fail; the command
  reports that, and the message can be repeated.
