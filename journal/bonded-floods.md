# Floods from thousands of bonded identities

After [accept-queue.md](accept-queue.md), I ran some of the largest of 600 mixes of seed 42001, and nine written by hand with
3,000 or 7,000 connections. All misses had thousands of bonded connections. The runs used 16 cores of a VM whose other
half ran fault seeds, or a 32-core machine with up to three runs at once. Each figure is one run. Most were made
before the cited commit was rebased onto unrelated changes.

## Unused identities

An unused identity has the same usage as an honest new one. Only its source network can differ, so a job's rank now includes
that network's unfinished handshakes, or its pending jobs. Both terms are capped, so that usage still orders the identities behind
one proxy. An attacker with as many networks as identities is unaffected.

`competing-proposers` had passed once, and missed when repeated at GOMAXPROCS=2. A trace showed first submissions waiting for a
second among 400 flows while the attackers connected, with an empty log window.

| code | worst honest acknowledgement, ms |
|---|---|
| ca4cd08 | 762; 90 |
| 4aee0ae | 636; 252 |
| 62c4492, which adds only the pending jobs to the rank | 65; 53; 62; 91; 92; 73 |

The term for handshakes has a test that fails without it, and no figure of its own.

## Large messages

4,895 former provers pipeline messages of 5.5 MB over loopback, which no bandwidth limit covers. With ten processors a replica
allocated 7.6 GB in ten seconds, for buffers that it then evicted. While memory is scarce, input now costs ten times as much.
The profile then showed 31% in the handshakes of evicted connections, so those cost three times as much, and a connection may have
one pending call.

| code | honest acknowledgement, ms | replica, MB |
|---|---|---|
| e39d87c | 358; 593; 996 | 573; 514; 449 |
| costlier input, and the generator's change below | 295 | 424 |
| all three (2545da0; 7d76a33) | 77; 38 | 414; 415 |

I suspected that the generator's send buffers exhausted the kernel's TCP memory. In the one sample they held 665 MB, and the kernel
was at a third of its threshold. The generator still limits each socket's unsent bytes to 64 KiB, because concurrent searches share that memory.

## Pipelined correct claims

7,000 connections of 3,000 identities pipeline proposals of the correct claims. The class `participant` could fill four log
windows and `bonded` needed fewer than three, so the former could starve a bonded agent's first proposal. Both now have three. A TLS
connection's grown buffer counts twice, because the heap profile showed 50 MB of decoded requests that nothing counted.

| code | processors, cores | honest acknowledgement, ms | replica, MB |
|---|---|---|---|
| e39d87c | 10, 16 | 1,503 | 567 |
| 2545da0 | 10, 16 | 1,543 | 561 |
| 7d76a33 | 10, 32 | 74 | **518** |
| e39d87c | 2, 16 | 206 | 388 |
| 7d76a33 | 2, 32 | **282** | 415 |

Three such replicas saturate 16 cores, so the gain is not that of the change alone. The mix was not repeated at 62c4492. One
saturated run, with only the costlier input, had not finished after 60 s instead of 16. Its logs were lost, four later runs of the
mix finished, and I don't know whether settlement or the generator hung.

## Still open: a polling client among looping ones

5,970 bonded connections call `getSummary` in a loop through a proxy, so the bandwidth limit gives each identity about two
answers a second. The benchmark's bonded reader asks each replica 33 times a second, is therefore the heaviest client, and
waited 1,594 ms. Agents and new clients met their targets.

| a quarter of the turns goes to | worst read, ms |
|---|---|
| flows that resume after 10 ms without a job | 1,261 |
| the same, for three jobs (2545da0) | 1,609 |
| flows that are idle for longer than they wait (7d76a33) | 1,456; 1,629; 890 |

The first and the last passed a simulated test. None helped reliably, for a reason that I did not find, so 4aee0ae removes them.

## Junk on capped links

`REPLICA_PROCESSORS=2 SEED=42010 scripts/capped-links.sh` at e39d87c, on 16 cores, three runs each. 100 connections to each of
three replicas sent 830-870 MB in a run. The replicas' bandwidth limit slows the senders through TCP, so this is no flood of packets.

| ms | junk to non-voting replicas | to voters |
|---|---|---|
| seal's log entry to the proposal's | 6-7 | at most 7 |
| an agent's acknowledgement | 6 | 7-9 |
| any honest acknowledgement | 4-6 | 5-37 |
| prover restart; bridge restart | 80-88; 83-90 | 84-95; 89-109 |
| new client | 8-14 | 6-7 |
| resolution to the bridge | 6-7 | 5-6 |
| replica, MB | 242-252 | at most 268 |

## The duration of a search

A trial applies load for 11.4 s, and its set-up and verification take 2.9 s on 16 cores. Bonding and the bridge's start now overlap the
first dispute; I have no figure from before that on the same machine. Three searches at once used a median of 54% of 32 cores, and 91% at the 99th percentile.

## The series of seed 46001

At e773a58, the even new mixes ran at GOMAXPROCS=2, the odd ones unrestricted, and the 22 named ones in both ways. None of the 244
trials had a violation, and 15 missed a target. The VM's CPU use had a median of 72%. No miss is diagnosed or fixed.

| mixes | miss |
|---|---|
| `large-long-polls`, both ways | bridge: 664 and 813 MB. The earlier series had at most 406 MB |
| `random-66`, `random-132`, and the seven from `mutated-152` to `mutated-164` | bridge: 528-2,193 MB |
| `random-120` | rollup node: 625 MB |
| `mutated-195`, `mutated-197`, `mutated-199` | prover restart: 1,392-2,061 ms |

I suspected e39d87c, which lets small requests skip the scans for memory. On 8 cores, with 4 for the load, `large-long-polls` gave
203 and 205 MB with it, and 220 and 210 MB without. That machine does not reproduce the miss, so the test decides nothing.
