# An anonymous flood of an executor's public port slowed outside provers

**Found.** A model that reviewed safety found it by reading. It was reproduced in a unit test only: beside 127 saturated
connections, each read from a guest took over a second.

**Cause.** All connections of the public port shared one read rate.

**Fix.** The connections of bonded guests, one for each identity, share a rate of their own.

**Test.** `TestAnonymousFloodDoesNotDelayAnAuthenticatedGuest` fails with one rate.

**Cost.** The port can read 256 KiB/s instead of 128.

**What remains.** A new connection is anonymous until its first call, so a flood still delays its handshake.
`TestAnonymousFloodDoesNotDelayTheHandshakeOfAGuest` is the expected failure. A fix needs a credential in the first
packet, as the replicas have.
