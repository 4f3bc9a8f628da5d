# A learner with the name of a removed non-voting replica never voted

**Found.** A model that tested replication found it. The learner stayed ready and was never promoted.

**Cause.** A name that had presented a non-voting certificate stayed marked for the life of the process.

**Fix.** The mark ends when that certificate is revoked and the peer presents a voter's. A stream that was opened before
stays filtered.

**Test.** `TestNameIsNonVotingUntilItsCertificateIsRevoked` fails without the fix. In the original case and its control,
the learner votes.

**Cost.** None.

**Attempts and limits.** Clearing the mark at the removal was rejected: the holder of an unrevoked certificate would
escape the filter.
