# repairs-2: after an import, every restore refused that bridge's record

**Found by** a model that tested the fix of [records-5](records-5.md).

**Symptom.** `bridge import --from-bridge` added a release after a restore. Each later restore with that bridge's record failed
with "release 1 differs".

**Cause.** The import submits the release with a new nonce. The hash chain omits it, so the bridge keeps the old one, and the
restore compared it.

**Fix.** Neither the comparison between records nor that with the state includes the nonce.

**Test.** `TestRestoreAcceptsAReleaseWithAnotherNonce`, in `internal/ops/backup`. It fails without either half.

**Cost.** A restore reads the list of releases once more.
