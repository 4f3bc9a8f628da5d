# `arbiter roots` failed if all of the latest roots were uncertified

**Found by** a model that read the command. A deployment with two wrong resolved roots confirmed it: `roots --limit 2` timed out.

**Cause.** The default list starts `--limit` epochs before the last resolved one, and a request for an uncertified root waits.

**Fix.** If that root is not served within 2 s, and the replica's root check has stopped before it, the list ends with the last root that the
replica has confirmed. An explicit `--from` still gets `no_quorum`, as does a list from a replica whose own check reports no problem.

**Test.** `TestDefaultRootListStartsBeforeTheUncertifiedRoots`.
