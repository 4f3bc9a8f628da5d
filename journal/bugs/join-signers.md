# `join` pinned signers that could certify nothing

**Found by** a model that read the fix of [KD49](KD49.md).

**Cause.** `join` copied the `signers` of any `network.toml`. With an outdated file, a prover whose nodes had pruned the last resolved root
would wait for a certificate for good. Neither its message nor the manual named that key.

**Fix.** `join` refuses signers of which no majority votes. The prover's message and the manual say to update them after a replacement.

**Rejected.** Following `getSignerChanges` needs the version of the pins, which the file lacks. A replica could replay an earlier change, and
so bring back a retired key.

**Test.** `TestJoinRefusesOutdatedSigners` runs the command, and fails without the fix. Its first version called only the check,
and passed when the command did not call it.

**Limits.** A running prover's `signers` need an update after later replacements, like those of every other verifier.
`TestAgentAcceptsACertificateOfThePinnedVotersSuccessor` is expected to fail.
