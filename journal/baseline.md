# The baseline

Commit **574aa30** is the baseline: the first with both a passing `arbiter devnet --epochs 3` and `arbiter-bench run`. The
devnet itself first passed at 69c45d1, in 15.6 s. The baseline already had admission, the segment log and the binary submit path,
because those were designed from the targets; their own alternatives are measured in their entries.

Baseline and fd7d374 were run alternately, three times each, on a 32-core AMD EPYC VM. Its host was busy: the VM's CPUs waited
5 to 28 s in each run, and both columns are below what a quiet host gives.

| measure | baseline | fd7d374 |
|---|---|---|
| 2 KB writes a second | 30,504; 27,176; 28,028 | 35,754; 29,937; 36,840 |
| etcd in the same runs | 14,668; 14,430; 17,905 | 17,738; 17,249; 17,745 |
| 115 KB writes a second | 3,231; 2,899; 3,287 | 3,193; 3,085; 3,259 |
| reads a second | 117,008; 106,305; 114,952 | 117,826; 115,349; 122,851 |
| attack: excess delay, ms | 777; 832; 734 | 739; 717; 784 |
| attack: worst honest acknowledgement, ms | 280; 313; 322 | 70; 74; 65 |
| attack: readers' p99, ms | 187; 246; 178 | 32; 27; 36 |
| attack: replica memory, MB | 306; 310; 344 | 277; 275; 276 |

The excess delay did not move: it is the part of one proof that falls after the deadline, plus the failover and the delivery.

```sh
arbiter-bench compare --etcd etcd --failover-trials 0 --read-duration 2s
arbiter-bench run --replicas 5 --identities 50 --roots-per-identity 400 --depth 200 --junk-per-minute 100000 \
  --kill-leader --reads-per-second 5000 --window 5s --flood-lead 2500ms --proof-cost 3s
```

## The second release against the first

41e9406 and the second release ran alternately, three times each, on a 32-core AMD EPYC VM. Each had its own
`arbiter-bench`, the arguments of `scripts/targets.sh`, 8 slots and a random seed. The old tool measures excess delay to a
client, and the new one to a running bridge's disk. No run had a violation.

The host was busy, and became quieter. In the order of the runs, the VM's CPUs waited 629, 329, 198, 150, 60 and 66 s,
against about 1,100 CPU-seconds of work in each. That favours the second release in the first two pairs, so the third pair
is the fairest. Times are in ms, and each cell lists the runs in order.

| row | measure | 41e9406 | second release |
|---|---|---|---|
| `idle` | excess delay | 13; 11; 10 | 11; 13; 14 |
| `flood` | excess delay | 1,823; 735; 383 | 484; 537; 359 |
| | P, which the tool derives from the machine's speed | 2,995; 1,519; 1,264 | 1,650; 1,701; 1,274 |
| | roots that landed after the deadline | 2,559; 4,358; 32 | 0; 0; 0 |
| | worst honest acknowledgement | 189; 65; 277 | 34; 96; 29 |
| `spread-5000` | excess delay | 3,601; 3,725; 3,698 | 3,763; 3,752; 3,767 |
| | the flood's start before the deadline | 1,187; 688; 617 | 542; 496; 509 |
| `serial-50` | excess delay | 5,250; 5,159; 5,099 | 495; 493; 493 |
| | jobs | 60; 60; 60 | 1; 1; 1 |
| `distant` | excess delay | 422; 419; 423 | 252; 215; 231 |
| `depth-200` | proof to last root | 44; 36; 41 | 65; 58; 66 |
| `combined` | excess delay | 3,150; 1,341; 1,103 | 1,552; 1,166; 1,242 |
| | P | 7,650; 4,835; 4,138 | 5,901; 4,643; 5,059 |
| `readers` | p99 | 114; 44; 29 | 76; 37; 20 |
| `subscribers` | first to last subscriber | 211; 167; 154 | 122; 123; 68 |
| `junk-1000000` | worst honest acknowledgement | 54; 33; 19 | 51; 69; 15 |
| `etcd` | 2 KB writes a second | 16,722; 20,993; 27,014 | 21,462; 25,336; 28,898 |
| | their ratio to etcd 3.7.5 | 1.84; 1.82; 2.11 | 1.85; 2.06; 2.16 |
| | 115 KB writes a second | 2,156; 2,377; 2,385 | 2,421; 2,612; 2,535 |
| | their ratio | 3.30; 1.68; 1.71 | 1.78; 1.72; 1.62 |
| | reads a second | 64,377; 82,603; 92,162 | 92,732; 101,245; 104,454 |
| | their ratio | 2.44; 2.24; 2.12 | 2.47; 2.41; 2.17 |

The clear gains are serial entry (10x) and distant replicas (1.8x). The ratios to etcd are within the old range.

### What the isolation and the new rules cost

They were not timed separately, so the causes below are inferred.

| measure | 41e9406 | second release |
|---|---|---|
| replica memory, MB: `idle` | 52; 52; 52 | 63; 61; 61 |
| `flood` | 190; 194; 214 | 290; 298; 285 |
| `spread-5000` | 140; 143; 145 | 248; 250; 240 |
| `combined` | 298; 291; 283 | 360; 351; 353 |
| `subscribers` | 152; 150; 143 | 201; 198; 198 |
| `junk-1000000` | 187; 177; 161 | 354; 334; 302 |
| replicas' CPU-seconds: `idle` | 1.6; 1.6; 1.7 | 1.8; 1.8; 2.0 |
| `distant` | 4.1; 3.9; 3.8 | 5.2; 5.0; 5.0 |
| `junk-1000000` | 57; 59; 61 | 96; 96; 101 |
| prover's CPU-seconds in `depth-200` | 0.48; 0.42; 0.39 | 0.69; 0.69; 0.77 |
| CPU per 2 KB write, us | 486; 414; 425 | 415; 419; 407 |
| CPU per read, us | 67; 61; 67 | 61; 63; 66 |

- Under load a replica takes 50 to 170 MB more, probably because the collector now runs at GOGC=400 below a soft limit.
- The same junk costs 1.65 times the CPU, for the same number of answers. That was not profiled.
- The last of 200 roots arrives about 23 ms later, but the figure now includes the bridge's verification and disk.
- An honest write or read costs no more CPU.

### Left open

The final load search ran with handshakes counted as usage on arrival. That was not enough: with two processors,
`abandoned-bonded-handshakes` was still unfinished after 55 s. `competing-proposers` missed with two processors and
passed without the limit, and three mixes of readers or subscribers did the opposite. Each ran once on a busy host, and
no cause was isolated. [performance.md](../docs/performance.md#public-load) has the figures.

## The first release's figures

These were published with 41e9406. Each is one run on a quiet 32-core AMD EPYC VM with 3 replicas, 8 slots and 60 segments,
unless stated. The row names and targets are that release's.

### Settlement under attack

Excess delay is the time from sending a seal until a client has verified the root, minus the window.

| row | attack | measured | target |
|---|---|---|---|
| `idle` | none | 7 ms | 50 ms |
| `flood` | 50 identities, 20,000 roots; P = 0.87 s | 291 ms, 8 proofs, 194 MB | 1,985 ms, 16, 512 MB |
| `spread-5000` | 5,000 identities; P = 0.5 s | 3,778 ms, 60 proofs | 4,650 ms, 60 |
| `serial` | 50 identities in turn; P = 0.5 s | 5,050 ms; 6,065 with decoys; 5,035 self-eliminating | 6,300 ms |
| `backlog` | 12 windows of proofs, no proposer | the correct root resolves | the same |
| `depth` | 200, then 2,000 pending epochs | replica CPU 3.0x, prover 4.5x; 9.2x and 6.6x net of idle time | 12x |
| `depth-200` | from the proof to the 200th root | 29 ms | 100 ms |
| `removal` | one proof removes 200,000 claims | worst wait 173 ms, no election, disk from 574 to 76 MB in 20 s | 250 ms |
| `combined` | flood, 200 deep, junk, leader killed; P = 2.7 s | 707 ms, 8 proofs, 265 MB | 6,712 ms, 16, 512 MB |
| `combined-5-replicas` | the same; P = 2.6 s | 680 ms, 8 proofs, 278 MB | 6,522 ms, 16, 512 MB |
| `long-full-cost` | `combined` with P = 20 s | 18.0 s, 8 proofs, 269 MB | 41.25 s, 16, 512 MB |
| `long-3600-segments` | `flood` with S = 3,600; P = 13.7 s | 16.9 s, 11 proofs, 442 MB | 27.6 s, 16, 1 GB |

| junk sent per minute | worst honest acknowledgement | target | unbonded proof | replica memory |
|---|---|---|---|---|
| 99,967 | 10 ms | 100 ms | 4 ms | 98 MB |
| 995,522 | 42 ms | 250 ms | 6 ms | 177 MB |
| 9,847,212 | 28 ms; 39 ms with a prover that starts meanwhile | 1 s | 12 ms | 190 MB |

No junk entered the log. Beyond these sizes, 1,000,000 roots or 50,000 identities delay an honest request by over 1 s
([journal](benchmark-method.md)).

### Against etcd

Row `etcd`: etcd 3.4.16, three replicas each, fsync on, 256 clients. Ranges are over four runs, and each ratio is within one run.

| measure | arbiter | etcd | ratio | target |
|---|---|---|---|---|
| 2 KB writes a second | 41,310-45,390 | 18,234-21,651 | 2.10-2.28x | 2x |
| their p99 | 11-13 ms | 47-79 ms | | no worse |
| 115 KB writes a second | 3,486-3,932, or 56-83% of the disk | 1,130-2,204 | 1.75-3.48x | 2x or 70%: **missed in two runs** |
| linearizable reads a second | 132,976-153,500 | 53,898-60,802 | 2.47-2.62x | 2x |

Three more runs on a host with other busy tenants gave 1.74-2.08x for small writes, and 1.60-1.88x for large ones.

| failover, three trials | arbiter | etcd | etcd with arbiter's timeout |
|---|---|---|---|
| SIGKILL of the leader (target: half of etcd's) | 21-25 ms | 932-1,482 ms | 535-747 ms |
| paused leader | 504-718 ms | 1,049-2,312 ms | 527-638 ms |

The combined attack without the kill caused no election in 11 minutes, on loopback or with replicas 80 ms apart
(rows `long-sustained`, both at once). Replicas peaked at 450 MB.

### Proving

Rows `slots`: the time for 48 proofs of 0.5 s, over that of one slot divided by C. The target is 10%.

| C | 2 | 4 | 8 | 16 | 24, four runs |
|---|---|---|---|---|---|
| over linear | 0.2% | 1.0% | 2.0% | 6.7% | 8.5-12.0%: **missed in two runs** |

The overhead is about 0.1 s per run. With 5 s proofs, 24 slots take 1.7% over the ideal 10 s.

### Readers and age

| row | measure | measured | target |
|---|---|---|---|
| `readers` | p99 of 5,000 reads a second in the combined attack | 12-17 ms in four runs; 21 ms with the leader killed | 10 ms: **missed** |
| `subscribers` | 10,000 subscribers have a root | 109 ms | 1 s |
| `cold-start` | a prover starts behind 20,000 claims | proposal at 45 ms, first job at 354 ms | |
| `age` | restart and rejoin at 88,000 epochs | 0.46 s, 1.9 s | 2 s, 30 s |

| resolved epochs (`age --epochs`) | 8,800 | 35,200 | 88,000 | 352,000 |
|---|---|---|---|---|
| memory after a restart | 71 MB | 80 MB | 68 MB | 63 MB |
| memory of a replica that has just resolved them all | 167 MB | 251 MB | 297 MB | 378 MB |

The state that a replica loads does not grow with age. The second row does grow, and it is not established where it levels off.

### Rollup

`arbiter-bench rollup --accounts 4000000 --tx-per-block 30000 --blocks 3600 --executor-slots 24`, three runs.

| measure | measured | target |
|---|---|---|
| transfers a second | 1.62-1.71 million | 300,000 |
| peak memory | 1.31-1.40 GB | 2 GB |
| CPU time of the worst segment | 1.3-1.5 s in the node, 1.1-1.4 s in the executor | 20 s |
| disk after one epoch | 110 MB | bounded |

### Command line and dashboard

On 8 shared cores with 20,000 pending claims. Commands are the median of five runs, with 12-15 ms of process start.

| operation | time |
|---|---|
| `status`, `roots`, `claims`, `account`, `ledger`, `member list` | 17-22 ms |
| `deposit`, `propose`, `withdraw` | 36-44 ms |
| `backup` (52 MB), `restore` | 0.36 s, 1.06 s |
| a dashboard refresh, 200 epochs deep (`go test ./internal/node/dashboard -run LargeTree -v`) | 22-25 ms of queries, 9 ms of drawing |
