// Package search is the command arbiter-bench search. It settles three epochs under each of many load mixes, on a new
// cluster over TLS with --vanguards none. A first, unmeasured dispute leaves 3,000 bonded identities, 300 former
// provers and large events. Every measured epoch has wrong claims, and the agents and the bridge are restarted in the
// second.
//
// It first runs the named mixes that once broke a target. Of the --mixes new ones, three quarters are random, and the
// rest vary the worst one so far. The loads come from 256 loopback networks, and the agents use the public listeners. A
// mix has one to four loads:
//
//   - service: replica, rollup or bridge.
//   - request: any method, or a route such as GET /readyz. They come from the services' own tables, and the arguments
//     from their types.
//   - variant: for a submission: junk, binary-junk or correct-claim. For a long poll: future, an epoch that never
//     resolves. For a subscription: its topic, optionally followed by +heartbeats.
//   - identity: anonymous, unbonded, one-bonded, bonded or former-prover.
//   - size, length, pattern: see the lists below.
//   - webSocket: true for a WebSocket instead of HTTP.
//   - httpMethod: replaces POST in a JSON-RPC request over HTTP.
//   - forwarded: true adds the header with which a reverse proxy marks a request.
//   - credential: true adds a new connection credential to each handshake.
//   - connections: per instance of the service; at most 20,000, and 7,000 in all of a random mix.
//
// The size describes the request:
//
//   - minimal: asks for one item.
//   - maximal: asks for the longest page, and sends the longest list.
//   - batch: is a batch of length maximal requests.
//   - padded: is minimal, with length bytes of whitespace or header.
//   - many-headers: is maximal, and its HTTP header is filled with the shortest distinct fields.
//   - empty-items: has length bytes of empty objects in each list. They are much larger once decoded.
//
// The pattern describes what each connection does:
//
//   - loop, pipeline: sends the next request after the answer, or without waiting for it.
//   - reconnect, disconnect: carries one request, and closes after the answer, or before it.
//   - hold: sends one request and keeps reading.
//   - slow-read, no-read: sends a few requests, and reads the answers slowly, or never.
//   - slow-write: sends most of a request, and the rest one byte at a time.
//   - idle: sends nothing.
//   - handshake: replays a TLS ClientHello and closes at the reply, which costs the sender no cryptography.
//   - abandon: does the same at a fixed rate, so that a slow server does not slow the arrivals.
//   - ping, fragments, key-update: sends only WebSocket pings, empty fragments of one message, or TLS key updates.
//     Without webSocket it sends a few requests and keeps reading.
//
// A mix's score is the largest ratio of a measure to its target, so a score above 1 is a miss. The report has the worst
// mix, the maxima of all measures and mixesOverTarget. run --mix repeats a mix's loads.
package search
