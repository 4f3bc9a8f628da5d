# An outside prover kept a dead connection to its executor

A model that tested the agents and clients found it.

**Symptom.** The prover's connections lost their packets without a reset, and new ones worked. It was still unready after 90 s,
and proved nothing. After a partition of 28 s it needed another 26 s.

**Cause.** A missed heartbeat ends only a gRPC stream. `NewGuestClient` had no keepalive, TCP user timeout or hedged dial: the
fix of [reports-2](reports-2.md) had missed it. The only other gRPC client, `transport.Dial`, has keepalives.

**Fix.** A guest sends a ping after 10 s of silence during a call, and closes the connection 10 s later, or once its data has
been unacknowledged for 10 s. It dials with `httpconn.Dial`. The first version always did, but a custom dialer disables gRPC's
support for `HTTPS_PROXY`, so a guest behind such a proxy keeps gRPC's dialer.

**Test.** `TestGuestReplacesASilentConnection` fails without the fix. It takes 20 s, because gRPC allows no shorter ping interval.

**Cost.** After 10 s without a working path, a guest needs a new handshake, which a flood can delay (KJ39). An executor of an
earlier release closes the connection after several pings with no response data between them, and the guest then reconnects.
