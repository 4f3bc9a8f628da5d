# Admission

This is the first design. Its submission checks remain, and [isolation.md](isolation.md) describes the queues that replaced its scheduler.

## Problem

Junk costs its sender a write and a replica at least one signature recovery, about 65 us. An attacker has any number of
connections and addresses, and up to thousands of bonded identities. Honest proposals and proofs must be acknowledged
within 100 ms all the same, a newcomer within 1 s, and no junk may reach the log.

## Design

These alternatives were rejected by reasoning and were not built.

| choice | alternative | why |
|---|---|---|
| weighted classes, with fair queueing inside each | strict priority | bonded attackers would starve an unbonded sender's proof |
| a cost model (bytes, recoveries, claims read) | measured time | a preempted worker would bill its client, and fair queueing multiplies a debt by the number of busy clients |
| backpressure, and `overloaded` only for senders of junk | a rate limit per connection | any limit that stops a flood also refuses a bulk client |
| evict the connections that make the least progress | refuse new connections | idle connections would lock out a prover that starts late |
| check the state and the commands in flight under one view | check the state only | concurrent replays all pass a check of the state |

A command that conflicts with one in flight waits for it and is checked again, so it gets the state machine's own answer.
The same table lets a proposal follow its parent into the log, so 200 epochs need one round trip.

## Mistakes

- An idle client first entered its class with a fixed credit of 100 ms. A unit test with 5,000 busy identities showed that
  it overtook nobody: they had entered with the same credit and kept it. The entry point now advances at half the rate of
  the busy clients. With no advance at all, a stream of new connections would starve an older one.
- Queries and submissions shared one queue per client, so a prover's proposal paid for its earlier queries. They are
  separate, and the cost of a proof or a first proposal is refunded. Neither change was timed by itself.
- Bonded senders of junk shared the bulk class, which may use every worker. At 1,000,000 junk messages a minute, one
  replica gave that class 1.6 s of work and unbonded junk 0.16 s, and buffered 34 MB, enough to slow every connection.
  Both kinds of junk are now confined to the junk workers, with a backlog of 25 ms instead of 250 ms.
- Padded target lists were checked under the state machine's lock, in short chunks. Short was not enough: in a profile of
  the combined attack they took 1.32 s of the 1.85 CPU-seconds for which three replicas held that lock. They are now read
  outside it.
- The log window first admitted 1,024 small commands per replica, and linearizable reads waited for all of them. In the
  combined attack on 32 cores the readers' p99 was 184 ms, and 47 ms with an eighth of the window. That smaller byte limit
  also cut 115 KB writes from 3,325 to 2,594 a second.

## Measurement

`go test ./internal/node/api -run '^$' -bench BondedAttackers -benchtime 1x` starts junk from 5,000 bonded, authenticated
connections to a one-member cluster, and times an honest agent 200 ms later. In one run on 8 shared cores, with the
attackers in the same process, one proposal took 11 ms and a chain of 200 took 31 ms.

## Limits

- Each replica knows only its own commands in flight. A valid submission that is sent to all replicas at once can enter
  the log once per replica. It still takes effect once.
- A proposal that is in flight when its sender is eliminated is rejected in the log.
- TLS handshakes, HTTP header parsing and the health routes ran outside the scheduler.
- An attacker that reconnects before it is demoted stays a newcomer, and competes with real ones on equal terms.
