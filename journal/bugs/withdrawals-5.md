# Empty rollup nodes started a new chain

A model that tested withdrawals found it. All three nodes started empty, were ready at block 0, and acknowledged a
withdrawal of spent funds.

**Cause.** The creation of a log never looked at the seals.

**Fix.** Unless an intact majority vouches for it, a seed must reach the last sealed block or the anchor block. Otherwise
the nodes wait for `promote --accept-data-loss`. No node takes transactions while its chain lacks a resolved epoch or the
anchor block.

**Test.** `TestEmptyNodesStartNoChainWhileSealsExist`.

**Alternatives.** A node without `[replication]` has no port for a promotion, so it still creates its log, and refuses
transactions instead.

**Cost and limits.** A group's first start needs the arbiter.
