# A claimable withdrawal showed an outage

A model that tested withdrawals found it. `withdrawal status` said `outage` while only a later root lacked a certificate.

**Cause.** It applied every cause of unreadiness to every epoch.

**Fix.** `bridge_getStatus` reports `lacksLaterRoot` with the true cause, and the state ignores that cause.

**Test.** `TestLaterRootWithoutACertificateIsNoOutageOfAnEarlierWithdrawal`.

**Cost and limits.** One more field.
