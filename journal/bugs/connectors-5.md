# `l1 finalize` destroyed a withdrawal that the portal could not pay

A model that tested the connectors found it.

- **Symptom:** With ETH for one of two withdrawals, the second command waited for the first one's transaction, sent its
  own, and left its withdrawal `failed`.
- **Cause:** The payment was simulated once, before the wait for the nonce. The portal finalizes a withdrawal whether or
  not its payment succeeds.
- **Fix:** `Call.CheckState` repeats the simulation before each signature. That alone fails with two keys, because no
  simulation knows the order of the next block. So `GuardPayment` also wraps the call in 79 bytes of creation code, run
  by the CREATE2 factory, which revert unless the portal's balance changes. No deployed contract changes. The same hook
  keeps a repeated command from sending a second proof, which restarted the portal's delay.
- **Test:** `TestWithdrawalSurvivesIfAnotherOneEmptiesThePortalAfterItsSimulation`,
  `TestWithdrawalThatCannotBeGuardedIsPaid` and `TestL1CommandsThatAreInterruptedAndRepeatedActOnce`.
- **Cost and limits:** A finalization also pays for the creation of an empty account. Only the simulation protects a
  payment that leaves the balance unchanged, or whose wrapper would exceed the limits on creation code or gas. Another
  program can still finalize at an underfunded portal.
