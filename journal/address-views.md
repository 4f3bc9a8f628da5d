# Finding the withdrawals of an address

The dashboard found an address's withdrawals by reading the newest 2,000 releases with their proofs: 11 MB a view, and 6.6 views a
second. It missed every unpaid withdrawal, and called a user whose payment was older "Not a proposer". The CLI had no such lookup.

## Where the index is

| Option | Outcome |
|---|---|
| An index of releases by target in the replicas | Rejected. It knows no unpaid withdrawal and none that a portal pays, and it adds to the 400 bytes that a release may take in replicated state |
| The same in the bridge | Rejected for the first reason |
| **The rollup node's logs, and then the payer by hash** | Kept. The rollup has every withdrawal from its first second |

`eth_getLogs` has neither an order nor a limit, so the busiest address would cost the most. The reference rollup therefore has
`rollup_getWithdrawals`, which reads its index backward. A standard node gets two log queries for the whole chain, and an eighth of
the range after each refusal. A page reads at most 32 ranges and then returns a cursor, so a provider with a small limit gives short pages
instead of a timeout.

The standard bridge's withdrawals name only the two messengers, so the same queries also match its events, and the receipt gives the
withdrawal that follows each. No event has a token's recipient in a topic. Such a withdrawal is found only by its sender.

## Measurements

`BenchmarkAddressViews` makes a search's two requests, for the account and for ten withdrawals with their payments, 1,000 times a second.
Three replicas, three rollup nodes, a bridge, a proposer and the generator shared three cores, at a load average of 40. The chain had 200,000
paid withdrawals, and an address was viewed as often as it had withdrawals.

| Round of 20 s | Median | p99 | Worst |
|---|---|---|---|
| 1 | 2.2 ms | 12.8 ms | 40 ms |
| 2 | 2.1 ms | 18.7 ms | 71 ms |
| 3 | 2.2 ms | 11.8 ms | 30 ms |

A view took 1.1 ms of CPU time in the replicas, 0.6 ms in the rollup nodes and 0.36 ms in the bridge, background work included. That is two of
the three cores, so no cache was added. The benchmark omits the four requests that the page makes for each epoch with an unpaid
withdrawal. With a portal each relayed withdrawal costs calls to L1, of which a replica runs two at once. That was not measured, and
will not reach 1,000 views a second.

## A time before the seal

| Source of the block rate | Outcome |
|---|---|
| The time between the arbiter's last seals | Rejected. The first epoch has none, and an outage distorts it |
| Block timestamps | Kept for a standard node. The reference rollup's timestamp is its block number, which is wrong on every devnet |
| **The node's configured interval**, from `rollup_getSchedule` | Kept for the reference rollup |

The estimate counts from the finalized block, because only finalized epochs are sealed. It assumes an endorsed proposal right after
the seal, and no dispute. The page polls the schedule in a loop of its own, so that a silent rollup node delays no other answer.
