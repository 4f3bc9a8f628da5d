# A window elapsed while no follower could forward a submission

**Found.** A model that tested clients' histories under network faults found it. Packets of over 1,400 bytes to the leader's
host were lost. Every replica stayed ready, and a wrong root resolved beside two honest provers.

**Cause.** Proposals and entries use the bulk connection. Pings, heartbeats and read requests use the control connection,
and were all small enough to pass.

**Fix.** Pings are padded to 1,500 bytes every 100 ms, and to 9,216 every 2 s and on a new connection. The black hole then
blocks the control connection too, so the leader loses its quorum and the followers elect another. Earlier releases ignore
the padding.

**Test.** `TestLeaderBehindAPathMTUBlackHoleIsReplaced` fails without the padding.

**Cost.** About 19 KB/s to each peer. A replica behind such a link no longer serves even reads.

**Attempts and limits.** A probe on the bulk connection was rejected by reading: it waits behind entries, so it would fire
under a flood on a slow link. Stopping only the clock would have let one host stop settlement. A black hole that affects only
jumbo frames is noticed up to 2 s later. One that affects only a bulk connection, and not its path, lasts until gRPC's
keepalive replaces that connection, after up to 20 s.

**Closed later.** A test that was written to show those two limits failed to: the leader was replaced 0.47 s after the followers had
forwarded a large proposal. The [probes](../slow-leader.md) now travel on the bulk connection, and compare the leader with the others, which
removes the objection above. `TestLeaderThatReceivesNoLargeProposalIsReplacedInTime` requires the replacement within 1 s for both
packet sizes. The probes of a follower stall only once it has forwarded a proposal, so a client's failover comes first. Earlier releases
answer no probes, and keep the old limits until they are upgraded.
