# One rollup node under two URLs was a majority

A model that read the manual found it, and one that tested operations reproduced it: a proposer backed roots that only one
node had reported.

**Cause.** Nodes were told apart by their URLs alone.

**Fix.** The priority path no longer distinguishes URLs. A reference node sends an ID in each response, every vote carries
the ID of its response, and a majority counts the distinct IDs among the votes that agree.

**Rejected.** Giving each ID to the first URL that reports it lets one faulty node silence an honest one. Comparing resolved
addresses merges distinct nodes behind one reverse proxy. A stored random ID is equal in copies of a directory, from which
nodes may start. So the ID is a hash of the certificate's name, the host name and the directory's path.

**Tests.** `TestNodeUnderTwoAddressesCountsOnce` and `TestEpochNeedsAMajorityOfDistinctNodes`.

**Cost and limits.** Two host names of the only node are no majority, and the error says why. OP Stack nodes, earlier
releases and proxies that drop the header report no ID, so they still count once per host name. op-node's `opp2p_self` was
not tried: it exists only with P2P enabled, and the tests have no op-node.
