# Tests that failed now and then

Full runs of `.ci/run` found these. None was a defect of the product.

**`TestBondedAgentConnectsAndSettlesWhilePublicHandshakesWait`** waited for 500 queued handshakes behind a limit of 1 Mbit/s.
Loopback clients are exempt from that limit, so a queue formed only while the dialers outran the server. Its listener now
reports another host's address, so the limit applies as the test's comment said. No assertion changed.

**`TestClientsThatDoNotReadAreEvicted`** sampled the held memory every millisecond, and once saw 3.8 MB against 3 MiB. A response
exists before it is counted, and `AddHeldBytes` counts it and then evicts, so a sample can fall between the two. Evicting first would
change only the counter. The test now requires the limit once the evictions are done, and within 20 s instead of 60 s: after 30 s the
write timeout alone would close the connections. It admits the clients one at a time, and every sample must be within twice the
limit. `TestBurstOfClientsThatDoNotReadIsEvicted` admits all at once, and allows three times the limit.
Package connlimit's tests check the limit at each return of `AddHeldBytes`.

**`TestRecentCopyWrittenOverACrashedNodeCountsTowardNoMajority`** copied a running node's segment before the log's bounds. After a
write between the two, the node refused the copy as damaged instead of as a copy. The bounds are now copied first.

**`TestRollingUpgradeFromTheSecondRelease`** once failed with "no connection yet". It reads each replica in a single attempt, which by
design doesn't wait for a slow handshake. It now connects first. A failed dial or read still fails the test.

**The expected failure of history-4** depends on a race, but was listed as certain. It passed once, which failed the run.

The first guess was that all were caused by saturated cores alone, and `scripts/test` was changed to run fewer packages at once.
