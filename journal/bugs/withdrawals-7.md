# A starting bridge denied a payment

A model that tested withdrawals found it. During an outage of 5 s, an empty bridge answered a null release and balance 0 for
a paid withdrawal.

**Cause.** One round without a new root counted as having caught up.

**Fix.** While a release is unpaid and roots are missing, a starting bridge answers `recovering` until the arbiter has
answered 25 times without a new root.

**Test.** `TestStartingBridgeDeniesNoPaymentWhileAnOutageWithholdsItsRoot`.

**Alternatives.** Waiting without a limit was dropped: one release against a wrong root would block every balance.

**Cost and limits.** About 5 s of `recovering` after a start with such a release. Roots that stay unreadable for longer,
while summaries arrive, still count as uncertified.
