# An independent search for a worse load

This is a model's review. `arbiter-bench search` found no mix that missed a target, so the question was what its generator
could not produce. I read admission, the API and the gateway for work and memory that are not charged, added each
suspicion to the generator, and ran it. The named mixes are in `search/known_uncharged.go`.

The runs used a 32-core VM, 8 cores for each run, one replica with GOMAXPROCS=2, TLS and no vanguards. Each figure is from
one run unless a range is given. One replica is the worst case, because no client can fail over.

## Found and fixed

| mix | cause | before | after |
|---|---|---|---|
| `large-long-polls` | net/http stops watching a connection after one pipelined byte, so an evicted call kept running, uncounted, with several copies of its body | bridge 5,895 MB | 203 MB |
| `get-bodies` | the gateway passed the body of a GET to the RPC server, with no batch limit, and read it inside a CPU slot | rollup node 1,833 MB; root read from the bridge after 1,848 ms | 49 MB; 4 ms |
| `many-headers` | a header field of 4 bytes takes about 100 once parsed | replica 670 MB; rollup node 1,200 MB | 300 MB; 76 MB |
| `key-updates` | a TLS key update derives two keys and writes a reply, and was charged as 27 bytes | prover restart 1,973 ms; acknowledgement 318 ms | 99 ms; 4 ms |
| `empty-receipts` | `[{},{},...]` decoded to 62,000 receipts on the reading goroutine | prover restart 1,093 ms | 128 ms |
| `authentications` | repeated calls filled the queue in which credentials wait | bonded connection 826 ms | 295-313 ms |

In the first five, a library did work that the charge for the bytes did not cover. Found by reading and also fixed: a
copied credential could charge unlimited work to its signer, and the gateway could evict a small long poll for memory.

For the header fields I considered charging memory for each byte below TLS. A second request in the same record evades
that. `platform/headerlimit` instead counts field lines above TLS, with a rule that needs no message boundaries.

## Found and left open at dae5c98

[handshake-floods.md](handshake-floods.md) continues this section.

Every earlier pattern waited for the replica's reply, so handshakes never arrived faster than they were served. The
queue serves the newest first, about 830 a second. If more arrive, a dial succeeds with a probability of about the ratio
of the two rates, and the client's interval between dials doubles up to 4 s. That explanation comes from the code, not
from a profile.

| mix | load | result |
|---|---|---|
| `abandoned-handshakes` | 6,000 anonymous ClientHellos a second | **a new anonymous client reached the probe's timeout of 30 s**; prover restart 1,537 ms; seal to proposal 408 ms |
| `abandoned-bonded-handshakes` | the same, with the credentials of 3,000 bonded identities | **the run did not finish in 75 s**, because one of the benchmark's clients could not connect |
| `connection-limit` | 9,000 idle and 9,000 bonded connections, which evict each other and return | a new bonded client connects in 2.2-3.6 s (4 runs); 1.1 s with 16 processors |

No finished run had a wrong root. But a restarted prover without a pending proposal shares its queue with those 3,000
identities, which forfeit nothing, so without vanguards this can threaten a short window.

I tried counting a handshake as usage when it arrives, with the allowance lowered from 10 to 3 ms. One bonded run then
finished (seal to proposal 4.7 s, prover restart 2.7 s), and a second was cut off unfinished. `connection-limit` gave
2.7 s once, and once did not finish in 75 s, which had not happened before. My guess is that an honest client's own
repeated dials exceed 3 ms. I rejected the lower allowance. Counting on arrival with 10 ms is on main, and did not
suffice: `abandoned-bonded-handshakes` was still unfinished after 55 s with two processors.

Anonymous clients cannot be told apart, so no order of the queue helps them. What should help, none of it measured:
voters on private addresses for the agents, a limit on each address's connection rate in front of public replicas, and
more processors. Handshakes that have only shown a credential also count toward the half of the connections up to which
bonded sessions are protected from eviction. Counting only authenticated ones would keep running agents protected.

## Wrong guesses

`binary-junk` and `empty-frames` (empty WebSocket fragments and pings) stayed within all targets: the prover restarted in
88 and 164 ms. They ran only after the fixes above. HTTP/2 and WebSocket compression are never negotiated.

## Read but not run

- At its 2,048 connections the gateway evicts the oldest request, so fast reconnections can end a user's long poll or
  transaction. Priority requests are exempt once their header has been read.
- One slow public client holds the only slot for large downloads for a minute.
- Eight slow dashboard lookups make the others fail with 429.
- A bonded identity can flush the cache of used credentials, after which a captured credential can be replayed.

Not examined under load: chunked bodies, certificates for many old epochs or payout counts, valid withdrawal claims and
rollup transactions, an open executor's port, exhausted file descriptors, and non-voting replicas.
