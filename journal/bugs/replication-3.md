# A rolled-back replica voted before a reachable witness answered

**Found.** A model that tested replication found it. With the witness at a round trip of 250 ms, ten acknowledged
deposits were lost.

**Cause.** The handshakes ended after one election timeout, although a new connection takes three round trips. A peer
without a running incarnation reported no rollback at all.

**Fix.** A peer has 800 ms, or the election timeout, to present its certificate, and then four times as long to answer.
A starting or suspect peer answers from its records. Later incarnations of a process ask only the peers that answer
pings.

**Test.** `TestStartWaitsForADistantWitness` and `TestMemberWithoutAnIncarnationReportsARollback` fail without the fix.
The original case and its control keep all deposits.

**Cost.** A start beside a silent host takes 300 ms longer. A faulty voter can delay a start by 3.2 s.

**Attempts and limits.** An accepted TCP connection was rejected as the sign of life, because a paused host accepts one
too. A witness beyond a round trip of 400 ms needs a longer `election_timeout`.
