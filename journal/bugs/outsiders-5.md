# With the previous signers, a late signature counted as a forged certificate

A model that tested the commands of outside users found it.

**Symptom.** After a voter's replacement, one of the two remaining old voters paused for 3 s. With the previous `signers`, `audit`
reported a correct root as a violation, and `roots --follow` ended.

**Cause.** A replica soon serves the current voters' certificate alone. Both programs took too few pinned signatures as final.

**Fix.** If the reported voters have certified the root, and include a majority of the pinned signers, the client retries as after
`no_quorum`. The audit reports the root as unverified, and fails as incomplete. Neither accepts it, so a replica that lies about
the voters gains nothing over withholding the certificate.

**Tests.** `TestClientWithPreviousSignersWaitsForALateSignature` and `TestMissingSignatureOfAPreviousSignerIsNoViolation`.

**Cost.** While that voter is down, such a call lasts until its timeout, and each retry opens a new connection.
