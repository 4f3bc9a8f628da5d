# One rollup node under two URLs was a majority

A model that read the manual found it, and one that tested operations reproduced it: a proposer backed roots that only one
node had reported.

**Cause.** Nodes were told apart by their URLs alone.

**Fix.** The priority path no longer distinguishes URLs. A reference node sends an ID in each response, every vote carries
the ID of its response, and a majority counts the distinct IDs among the votes that agree. A node without that header is
asked for op-node's `opp2p_self` once a minute, and its peer ID counts instead.

**Rejected.** Giving each ID to the first URL that reports it lets one faulty node silence an honest one. Comparing resolved
addresses merges distinct nodes behind one reverse proxy. A stored random ID is equal in copies of a directory, from which
nodes may start. So the ID is a hash of the certificate's name, the host name and the directory's path.

**Tests.** `TestNodeUnderTwoAddressesCountsOnce`, `TestOpNodeUnderTwoAddressesCountsOnce` and `TestEpochNeedsAMajorityOfDistinctNodes`.
All three fail if equal IDs count separately.

**Cost and limits.** Two host names of the only node are no majority, and the error says why. OP Stack nodes that share a
P2P key count as one. `opp2p_self` ran only against a mock. A node without P2P, one of an earlier release, and one behind a proxy
that drops the header or refuses the method report no ID. Their answers equal those of two distinct nodes, so they still count
once per host name. `TestOpNodeWithoutP2PUnderTwoAddressesCountsOnce` shows that, and is expected to fail.
