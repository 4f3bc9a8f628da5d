# `init --upgrade` never finished after a root without a certificate

**Found by** a model that read the command. On real processes with a wrong root, it then exited 1 with "0 of 3 voters have answered".

**Cause.** It read the certificate of every resolved root, although it records only roots without checkpoints. Only a first file of an
old genesis had a fallback, from [KD22](KD22.md). That fallback had 30 s for one request per epoch, which is 375 epochs at a round trip of 80 ms.

**Fix.** From rule version 3, it needs no certificate after the last root without checkpoints. Both fallbacks get one more second for each
epoch that a majority has resolved.

**Tests.** `TestRootThatOneHostsKeysResolveIsNeverCertified` now runs the command. See also `TestOnlyARootWithoutCheckpointsNeedsACertificate` and
`TestUncertifiedHistoryOfAYearIsReadFromADistantVoter`.

**Cost.** A later run no longer fails because the voters certify nothing. The audit, which is the next printed step, does.
