# The dashboard showed a held release as paid

**Found.** A model that tested payouts with one stolen bridge key found it.

**Symptom.** The key listed a release during the hold, and a guardian denied the root. No bridge credited the release, but
the dashboard said "Paid".

**Cause.** Without a bridge's answer the page read the arbiter's list, and took an entry there for a payment. A bridge
answers `recovering` for a held release.

**Fix.** Only a bridge's answer gives "Paid". A release that only the arbiter lists is "Released, payment not confirmed", or
"Denied, payment not confirmed". An address's page counts its withdrawals as released.

**Test.** `TestWithdrawalFromEndorsementToPayment` covers the three answers.

**Cost.** A replica without `bridge_urls` shows no withdrawal as paid.

**The command.** `arbiter withdrawal status` reported such a release as `outage`, and `claim --wait` waited for good after a
denial, because the reason `recovering` does not tell a held release from a bridge that is catching up. A new reason would
break clients that retry `recovering`, so the error's data has the new field `held`. The command shows `held`, `paused` or
`denied`, and for the last says that no bridge that answers has paid it.
`TestListedReleaseThatTheBridgeHoldsHasTheStateOfItsRoot` failed before that.
The original script read the status before the bridge's next poll, with or without its trigger. It passes once it waits for that poll.
