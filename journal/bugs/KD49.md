# A root was verified against the signers of its own replica

A model that read the documents found it, and one that tested the clients reproduced it.

**Symptom.** `arbiter roots --rpc-url` printed a root that a mock replica had signed with its own key.

**Cause.** Without `Signers`, the client silently used the list from the handshake.

**Fix.** Roots then fail with `ErrSignersNotPinned`. `roots`, `audit` and `bridge import --from-network` refuse before
they connect. The old behaviour needs `TrustReportedSigners` or `--trust-reported-signers`.

At first the agents set that option, so one replica could make an agent extend a wrong root that its nodes had pruned. An agent
now verifies that root against the optional key `signers`, which `join` writes. Without the key, a majority of its `arbiter_urls`
must serve the root. `init` lists exactly the voters there, so existing files need no change, and none becomes stale or unreadable
for the previous release. A mandatory key would have stopped every existing agent at its upgrade.

**Test.** `TestRootsNeedPinnedSigners`, `TestOneReplicaCannotCertifyARootForAnAgent`, and the end-to-end tests of the commands.

**Cost.** Unpinned readers of roots must add the pins or the option. An agent without `signers` that reaches only a minority of
its URLs keeps waiting on a pruned root. One that lists a single URL has nothing to compare it with, and needs `signers`.
