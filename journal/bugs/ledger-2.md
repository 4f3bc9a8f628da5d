# A rolled-back replica that started before its network voted without a witness

**Found.** A model that tested the ledger under faults found it. The replica started from a volume snapshot while its
links were down. When they came up, it elected a nearby lagging voter before the distant witness had answered.

**Cause.** The witnesses were asked once, at the start, and every failed connection counted as an unreachable witness.

**Fix.** The handshakes begin only once a majority answers pings, because no vote decides anything earlier
(`hasMajorityContact`). One peer that is ahead also suffices: it can belong to a smaller majority that needs this vote.
Rollup nodes share the code.

**Test.** `TestVoterThatStartsBeforeItsNetworkWaitsForItsWitnesses` fails without the fix.
`TestRestartedVoterResumesBesideADeadHost` and `TestRestartedVoterJoinsAMajorityThatHasShrunk` guard the resumption.

**Cost.** A voter that was restarted in a partition waits up to 800 ms after its end, if another voter stays silent.

**Attempts and limits.** A first draft waited before the incarnation began. A voter that started alone would then have
shown the flushed state, without the latest members and revocations, and a lone rollup node no last block. The wait is
now inside the incarnation.
