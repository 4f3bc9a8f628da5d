# One dead HTTP/2 connection stopped a prover

A model that tried public bug reports of similar systems found it.

**Symptom.** The connection to an https rollup node lost its packets without a reset. The prover opened no other, and a wrong
root resolved.

**Cause.** A timeout ends only an HTTP/2 stream, and the default transport sends no pings.

**Fix.** The clients of rollup nodes, L1 nodes and bridges, the executor and the dashboard use `httpconn`. It sends HTTP/2
pings and TCP keepalives, bounds retransmissions, and closes its idle connections after a timeout on a reused one. In the
case of reports-1 the portal was then paused after 9.2 s.

**Test.** `TestSilentConnectionsAreReplaced`.

**Cost.** A probe after 3 s of silence on each connection. A request fails once its path has been silent for 8 s. `ws`
connections to a rollup node get only the TCP checks.
