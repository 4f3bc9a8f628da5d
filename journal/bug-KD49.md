# A root was verified against the signers of its own replica

A model that read the documents found it, and one that tested the clients reproduced it.

**Symptom.** `arbiter roots --rpc-url` printed a root that a mock replica had signed with its own key.

**Cause.** Without `Signers`, the client silently used the list from the handshake.

**Fix.** Roots then fail with `ErrSignersNotPinned`. `roots`, `audit` and `bridge import --from-network` refuse before
they connect. The old behaviour needs `TrustReportedSigners` or `--trust-reported-signers`. Agents set it: their
configuration has no signers, and they take claims and seals from the same replicas.

**Test.** `TestRootsNeedPinnedSigners`, and the end-to-end tests of the commands.

**Cost.** Unpinned readers of roots must add the pins or the option.
