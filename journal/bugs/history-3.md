# A cut-off rollup node answered with a stale null and balance

A model that checked histories found it.

**Cause.** `eth_getBlockByNumber` and `eth_getProof` did not wait for the committed blocks, as `eth_getBalance` did.

**Fix.** The first waits for a number after its head, and the second for a tag.

**Test.** `requireNoService` checks both in each test of a node without a majority.
With either wait removed, `TestRecentCopyWrittenOverACrashedNodeCountsTowardNoMajority` fails and names that method.

**Cost.** One round trip to a majority. A waiting call gives up its CPU slot, so storage proofs at a tag run one at a time.
