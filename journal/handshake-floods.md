# Floods of handshakes

## Problem

At dae5c98, 6,000 abandoned ClientHellos a second with the credentials of 3,000 bonded identities kept a restarted agent out
for 41 s, and the bridge accepted a wrong root. Of my two reproductions, one was still running when I ended it after about
100 s; a mix normally takes 15 s. The other had no wrong root, but the bridge took 5.3 s to restart.

All runs here are `arbiter-bench search --load-processors 6 --proof-cost 100ms --replica-processors 2` on 16 cores of a 32-core
VM, with the agents on the public listener. Each figure is the worst of one run.

## What the profile showed

[load-review.md](load-review.md) blamed the order of the queue. That was half of it. A queued handshake had already been given
to net/http, and held about 25 KB of heap and 9 KB of stack. The collector took 43% of the replica's two processors, and the
goroutine that accepts connections spent most of its time in eviction scans and in assisting the collector. It accepted
fewer connections than arrived. The kernel's backlog is FIFO, so no order inside the process could have helped.

## Design

| change | reason |
|---|---|
| The listener reads the ClientHello itself, and queues a callback. net/http gets the connection at its turn. | No goroutine and about 4 KB while it waits. The whole message is read first, or clients could collect turns and use them together. |
| Half of the turns go to the identity or /24 with the fewest unfinished handshakes, and half to the newest arrival. | See below. |
| Only authentication protects from eviction. Every identity's first connection ranks before anybody's second. | The credentials of a flood had used up the protected half, which unprotected the running agents. |
| Eviction multiplies idle time by the connections of the source network. | A flood evicts its own. |
| A second, complete API server on loopback for the host's own services | It shares nothing but the Go scheduler and the replica. |

The first four were built and timed together (dbf241f).

| mix | measure, ms | dae5c98 | dbf241f | without the allowance (7851bfa) |
|---|---|---|---|---|
| `abandoned-bonded-handshakes` | a newly bonded client connects | 4,248 | 840 | 86; 119 |
| | prover restart; bridge restart | 1,015; 5,320 | 135; 151 | 224-269; 179-284 |
| | replica memory, MB | 475 | 343 | 347-350 |
| `abandoned-handshakes` | a new client in another network has the root | 12,900, from one address | 64 | 24 |
| `handshakes` | a newly bonded client connects | | 291 | 47; 52 |

With the agents on the private listener, the first mix gave restarts of 114 and 117 ms. With the flood at the honest clients' own address,
as it was for dae5c98, and the agents on the public listener, they took 211 and 199 ms. An anonymous client at the address of an
anonymous flood needed 8.9 s.

## The order

Counting all arrivals, least first, was rejected by reasoning. 2,500 identities that wait for each reply arrive only 0.3 times
a second each, less often than a restarting agent, which would then be last. Likewise a busy NAT gateway would rank behind a
flood from 256 networks. What honest clients never do is leave handshakes unfinished, and a flood that exceeds the service rate
must. A flood below that rate is harmless to the newest arrival. Hence the two halves.

I first let four unfinished handshakes count as none, because an agent dials several times at once. That was a wrong guess. The
flood took two seconds to exceed it, which is the 840 ms above. Allowances of 2 and of 1 gave 126 and 119 ms, and no mix got
worse, so it is gone.

## The private listener

| option | why not |
|---|---|
| a port on the host's address, behind the firewall | It is public until somebody closes it. After an upgrade it is closed until somebody opens it, and failover breaks silently. Hosts that are not upgraded yet don't have it. |
| the same with mutual TLS | A flood still fills its accept queue. |
| a flag on the sessions of the one controller | Every table and queue would need a second copy anyway. |

Loopback has none of these problems. Its price is that a service whose own replica is down uses a public listener.

## Still open

[accept-queue.md](accept-queue.md) and [bonded-floods.md](bonded-floods.md) continue this section.

- `connection-limit` has 18,000 connections for a table of 15,000, which is what the VM's 20,000 descriptors allow. The evicted
  ones return at once, faster than two processors accept them, and the kernel counted overflows of the backlog. Counting a
  waiting connection as 6 KB instead of 18 took a new anonymous client from 1,896 ms to 615-758. A prover's restart still takes
  1.0-1.3 s, and a new bonded client's connection 1.2-2.9 s (four runs). With ten processors the mix is within every target. Refusing new connections of busy networks would be
  cheaper, but behind a proxy it lets idle connections lock everybody out.
- By arithmetic, not measured: N unused bonded identities look exactly like an honest one, and can occupy the queue for
  N / 415 s. Thousands that each leave fewer handshakes unfinished than a redialling agent, beside a flood that takes the newest
  half, leave that agent a few percent of success per dial. Vanguards and the private listener are unaffected.

## The gateway

The rollup node and the bridge had their own connection table, which ignored the limit on open files, and FIFO semaphores. They
now use the replica's table and scheduler. With 1,024 descriptors and 1,500 idle connections, `withdrawal start` failed at dae5c98
with a reset connection; now it takes 0.1 s, and the claim is paid. The ports with mutual TLS had the same fault, and got the same table.

The shared table lets a reservation skip an eviction that is already running, where the gateway's own made it wait. The bridge then
reached 406 MB in `large-long-polls`, against 203-271 before. Waiting from an eighth above the limit gave 361 MB.

700 connections that call `eth_getProof` with 256 slots cost `withdrawal claim --wait` only 0.7 s at dae5c98 on a new devnet (5.1
against 4.4 s). So I did not reproduce the reported timeout; its storage trie was probably larger. The order is the same,
though: a small call waited for all 700, and now waits for two. Queues per connection would not have done that, because
attackers reconnect. Queues per source alone would not behind a proxy. The key is therefore the source and the size's bit length.
