# JSON-RPC server and client transport

## Problem

The API must be ordinary Ethereum JSON-RPC, and with the client on the same cores it must carry twice etcd's writes and
linearizable reads. One signature recovery took 65 us of CPU in the profile below, so that is the floor for a write.
Everything else in the request path should be small beside it.

## Options

`go test ./internal/node/api -run '^$' -bench Dispatch -benchtime 100000x -count 3` drives both servers with the same Go
client: 256 callers on one WebSocket, reading one certified root. The figures are CPU time of client and server
together, on 8 shared AMD EPYC cores that were busy with other work.

| server | CPU us per call, 3 runs | allocations | bytes |
|---|---|---|---|
| go-ethereum's `rpc` v1.17, returning a constant | 107, 115, 115 | 78 | 6,300 |
| own dispatch, including admission and the replica | 41, 38, 46 | 38 | 3,360 |

The own dispatch was chosen. The factor of 2.7 matters less than the structure: go-ethereum's server decodes a request
before a method can see it and starts a goroutine for it, so neither can be charged to a connection or postponed. The
price is `internal/wire/jsonrpc`, which locates members with gjson and leaves values to `encoding/json`. Fuzzing compares its
validation with `encoding/json`, and a test runs go-ethereum's client against the server.

With the same method, one run each: a linearizable read cost 32 us, and a binary proposal of 60 checkpoints 159 us on a
one-member cluster. In the proposal's profile the admission workers took 77 us, of which 65 us was the recovery.

## Decisions that were not measured separately

- Writes are coalesced below the WebSocket library: a goroutine that exists only while messages are queued corks the
  connection, writes all of them and flushes once. An idle connection has no writer and no write buffer of ours.
- Only submissions have a binary form. Their JSON results cost the client 6 us to decode, which did not justify a second
  response format.
- A subscription holds a cursor, and neither a queue nor a goroutine. Each recent root or event is encoded once into a shared ring, so a slow
  subscriber holds one update and delays nobody.
- Each Go stream has its own connection. A slow consumer then causes TCP backpressure and cannot delay a call.
- Heartbeats are opt-in, because go-ethereum's and viem's subscribers would take one for an item.
- The client counts three silent checks instead of 750 ms of elapsed time, so that a client that was itself paused does
  not abandon a healthy replica.

## Slow endpoints

The client first gave DNS, TCP, TLS and the upgrade one timeout of 750 ms, and each later message another. A silent first
nameserver costs 5 s per look-up, so a restarted prover never connected. A stream behind a slow link restarted forever too.

| option | why not, or why |
|---|---|
| longer timeouts | any fixed value fails on some network, and failover from a paused replica needs a short one |
| double the timeout after each failure | it converges, but discards all work so far at every step: about 6 s lost before a 5 s dial even starts |
| keep the slow attempt and start the next beside it (chosen) | failover is as quick as before, and a slow attempt costs exactly its own time |

Hedging can congest a slow link with copies. A call therefore has one attempt per connection, and beyond one per endpoint each
waits twice as long. Only silence starts a hedge: a replica that answers probes gets 10 s, or every bulk write would enter the log twice.

## Mistakes

- The WebSocket library does not expose a message's length, and growing the read buffer from 448 bytes was wasteful for
  2 KiB proposals. Predicting the size from the previous message was right for bulk clients and wrong for mixed junk:
  read buffers were half of all allocated bytes under a flood. The prediction is now the smaller of the last two sizes.
- Certificates were first collected when a client asked. A replica that lost its majority could then not serve a root
  that it had resolved, although that root can never change. The server now certifies each root as it resolves.
