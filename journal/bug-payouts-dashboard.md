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

**Still open.** `arbiter withdrawal status` reports such a release as `outage`, with the bridge's explanation, instead of
`denied`. The reason `recovering` does not tell a held release from a bridge that is catching up, and another bridge may have
paid it, so mapping that reason to `denied` could misreport a paid withdrawal. No fix was tried. The case is
`payouts_status_shows_held_release_as_outage.py`.
