# Documented releases were refused as malformed

A model that tested the clients found it.

**Symptom.** A release with 100 KiB of `data`, or with the `withdrawalHash` that viem adds, got `malformed`.

**Cause.** The request limit was sized for validity proofs, and `Withdrawal` lacked the field.

**Fix.** The data of a release does not count against the limit. The field is optional, must equal the release's hash,
and is not stored.

**Test.** `TestDocumentedReleasesReachTheStateMachine`.

**Cost.** One request can be 512 KiB larger, as a binary submission already could.
