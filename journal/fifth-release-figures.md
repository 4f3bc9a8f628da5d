# The fifth release's figures

The question was whether any row that met its target at 869c424 now misses it. The replica has since gained new elections, an archive, timelines and external
signers, and the proofs are split. The proofs are a stand-in with a modelled cost throughout.

Each group ran on a fresh 32-core AMD EPYC VM that ran nothing else, on a host with other tenants. The releases alternated, 869c424 first, with the same seed in
each pair. Cells list the runs in order, and bold marks a miss. No finished run had a violation. † marks a run in which the hypervisor withheld over 10 CPU-seconds.

## The short rows

Seeds 51001-51003. Each release used its own `arbiter-bench`. The baseline, 574aa30, ran on the VM of the next section with the seeds 52001-52003, and its
tool measures the delay to a client and not to a bridge. The last column is one run of the final code, with seed 54001. Times are in ms.

| row, measure | 574aa30 | 869c424 | d0b2bb1a | 22272c9f |
|---|---|---|---|---|
| `idle` | 8.4; 7.5; 11.4 | 10.7; 8.4; 9.3 | 7.8; 9.8; 9.3 | |
| its memory, MB | 49; 50; 49 | 63; 63; 63 | 83; 82; 82 | |
| `distant` | **418**; 254; **417** | 171; 213; 170 | 173; 172; 171 | |
| `flood` | 365; 314; 315 | 247; 266; 325 | 265; 275; 277 | 229 |
| its jobs | 8 | 8 | 1 | 1 |
| its memory, MB | 219; 215; 224 | 283; 312; 296 | 322; 320; 312 | 319 |
| `spread-5000` | 3,854; 3,904; 3,898 | 3,838; 3,861; 3,849 | 4,274; 4,190; 4,255 | 4,150, with 4,974 admitted |
| `serial-50` | **5,108; 5,058; 5,078** | 480; 483; 488 | 492; 484; 488 | 487 |
| `serial-decoys` | | 1,971; 1,982; 1,982 | 1,990; 1,974; 1,976 | 1,986 |
| `combined` | 897†; 634, with **159 late roots**; 686 | 811; 863; 1,014† | 899; 864; 900 | 901 |
| its P, which the tool derives | 2,569; 2,178; 2,265 | 3,216; 3,378; 3,680 | 3,590; 3,468; 3,519 | 3,735 |
| its worst acknowledgement | 337; 313; 179 | 46; 29; 39 | 26; 70; 40 | 52 |
| its memory, MB | 299; 291; 298 | 344; 350; 356 | 345; 358; 357 | 342 |
| `depth-200`, proof to last root | | 89; 90; 96 | 95; 91; 99 | 91 |
| its excess delay | | 4,031; 4,021; 4,032 | 4,169; 4,191; 4,238 | 4,276 |
| its replicas' CPU time, s | | 4.3; 4.8; 5.3 | 6.3; 5.8; 6.5 | 6.0 |
| `depth-2000`, that CPU time | | 18.7; 19.4; 20.2 | 20.4; 20.4; 27.4† | |
| `junk-100000`, acknowledgement | | 6.5; 8.1; 6.1 | 6.9; 6.7; 8.8 | |
| its excess delay | | 1,946; 1,951; 1,957 | 2,105; 2,099; 2,142 | |
| `junk-10000000`, acknowledgement | | 38†; 77; 127† | 34; 27; 128† | |
| `readers`, p99 | **266†; 250; 166** | 9.1; 8.0; **16.6†** | 7.8; 7.9; 7.5 | **33.0** |
| `subscribers` | | 82; 44; 89 | 49; 92; 47 | |

**The 33.0 ms is not explained.** The hypervisor withheld nothing in that run. I repeated the row six times on another VM, to see whether the final code had
regressed: 6.6 (the same seed), 7.8, 6.1, 6.9, 7.0 and 6.0 ms. So one run in ten misses, as [the third release's](reads-under-attack.md) 27 ms did. That run started two
jobs, and its excess delay was 1,660 ms instead of about 900. But so did the run with 6.9 ms, at 1,849 ms. So two of seven runs had a second job and 0.8-0.9 s more delay,
within the flood's target. 869c424 started eight jobs at once, and showed no such run in three.

**What became slower, within its target.** Rows that start many unsplit proofs at once lose 0.1-0.25 s, and `spread-5000` 0.3-0.4 s. I first blamed the
handovers between a proof's tasks. That is doubtful, because `serial-decoys` has four rounds of proofs and loses nothing. The cause is not found. An idle replica needs
19 MB more, and the replicas of a quiet run about a quarter more CPU time.

## Against etcd

Seeds 52001-52003, etcd 3.7.5 built from its makers' module. conda-forge had only 3.4.16. The writes lasted 20 s and the reads 8 s, instead of 60 s, for lack of time.
Shorter phases have [favoured the arbiter before](sustained-throughput.md). The baseline has only bursts of a few seconds. A cell is arbiter / etcd, in thousands a second.

| measure | 574aa30 | 869c424 | bbe6da05 |
|---|---|---|---|
| 2 KB writes | 29.5 / 15.3; 29.5 / 15.9; 28.9 / 15.5 | 39.8 / 13.5; 30.1 / 15.7†; 36.6 / 16.3† | 36.2 / 16.3†; 37.7 / 16.1†; 39.0 / 18.9 |
| their ratio | **1.92; 1.86; 1.86** | 2.95; **1.92**; 2.25 | 2.22; 2.34; 2.07 |
| their CPU time, us | | 351; 353; 355 | 364; 369; 348 |
| reads | 110 / 48; 114 / 62; 113 / 63 | 196 / 75; 145 / 60; 178 / 68 | 175 / 64; 174 / 65; 206 / 77 |
| 115 KB writes | 3.23 / 2.02; 3.23 / 1.91; 3.14 / 1.72 | 3.14 / 1.47; 1.95 / 1.01†; 2.05 / 1.06 | 2.15 / 1.04; 2.07 / 1.06; 2.00 / 1.09 |
| their ratio | **1.60; 1.69; 1.82** | 2.14; **1.92; 1.93** | 2.07; **1.94; 1.84** |
| their share of the disk's probe | | 163; 59; 57% | 57; 77; 61% |
| SIGKILL of the leader, three trials a run, ms | | 31-52; 29-35; 29-37 | 22-24; 33-35; 34-39 |
| `spread-50`, ms | | 3,536; 3,552; 3,558 | 3,663; 3,730; 3,722 |
| `serial-backers`, ms | | 439; 443; 443 | 438; 446; 448 |
| `slots-24`, ms | | **1,105; 1,129; 1,083** | **1,202; 1,187; 1,188** |

Large writes miss 2x in two runs of each release, and nothing was changed for them. Both systems fell by a third after the VM's first run, which points to its disk.
`slots-1` did not run, so I computed the target of `slots-24` from 48 x 0.5 s: about 1,050 ms.

## Three hosts

Seeds 53001-53003, with host 1, 2 and 3 as the lost one. 869c424 ran under the `arbiter-bench` of 2a2e435. Its `--validity` rows were not repeated: they took 20.3-20.6 s in
[three earlier alternations](time-after-split-proofs.md). It has no profiles. The last column is one run of the final planner, on another VM. Times are in seconds.

| row | target | 869c424 | CPU time | f6ca27ee | CPU time | 22272c9f; CPU time |
|---|---|---|---|---|---|---|
| one attacker | 4 | 20.00; 20.11; 20.16 | 68; 69; 66 | 3.22; 3.04; 3.05 | 25; 25; 25 | 3.77; 29 |
| a lost host | 7 | 21.82; 21.87; 20.22 | 50; 50; 45 | 4.18; 4.01; 4.08 | 30; 31; 29 | 4.16; 31 |
| `expensive` | 11.5 | | | 9.31; 9.38; 9.46 | 29; 29; 29 | |
| flood | 3 | 18.01; 17.71†; 17.56 | 432; 369; 442 | 0.27; 0.57; 0.52 | 26; 27; 32 | 0.74; 27 |
| 500 identities | 62 | 66.63†; 64.79; 64.03 | 1,276; 1,251; 1,231 | 61.75†; 60.84; **62.30†** | 1,224; 1,221; 1,224 | 61.80; 1,227 |
| `--validity`, a block a second | 2.5 | | | 1.40; 1.40; 1.43 | 1,224; 1,225; 1,225 | |
| `--validity`, 130 s | 3 | | | 2.23; 2.14; 2.13 | 1,278; 1,275; 1,274 | |

The worst acknowledgement was 159 ms, with host 1 lost, against **636 ms** at 869c424. Without a loss it was 143 ms, against 78 ms. The 3.77 s was the first attack on its VM,
which has been slow before. The other runs had a warm-up attack.

### The final time table

Times are seconds from the deadline, at f6ca27ee. Triples are half / 90% / last. [final-fleet-runs.md](final-fleet-runs.md) has the table with workers.

| | one attacker, run 2 | 500 identities, run 1 |
|---|---|---|
| last root at the bridge | 3.03 | 61.74 |
| limit | 2.69: the shortest proof on 21 slots, minus a lead of 0.10 | 56.74: 60 x P / 21 slots, minus a lead of 0.40 |
| passes finish | 0.36 | 23.05 / 43.99 / 45.54 |
| leaves finish | 1.21 / 1.38 / 1.44 | 42.95 / 59.81 / 60.39 |
| joins finish | 1.60 / 2.02 / 2.31 | 59.30 / 60.58 / 61.01 |
| wraps finish | 3.03 | 43.49 / 60.23 / 61.73 |
| machines finish | 2.02 / 3.03 / 3.03 | 61.29 / 61.73 / 61.73 |
| slots until 90%: computing, waiting for a core, for data, idle | 36, 2, 3, 59% | 92, 4, 1, 3% |
| CPU time; its limit | 25.1; 20 | 1,224; 1,200 |
| why the last was last | joins 1.00, leaf 0.95, wrap 0.70, slot 0.20, data 0.14, no core 0.12 | slot 59.14, wrap 0.70, leaf 0.63, joins 0.60, prover's request 0.41, data 0.30, pass 0.25 |

One attacker is 0.3 s above its limit, which the waits for data and for a core explain. 500 identities are 5 s above it: about 2.4 s of waiting for a core, 1.8 s of idle slots,
0.6 s of waiting for data, and 0.4 s of joins. I did not keep the other rows' tables. They are 0.15-0.4 s above their limits, the flood 0.3-0.7 s and the lost host 1.3-1.5 s.
[time-after-split-proofs.md](time-after-split-proofs.md) has their causes at an earlier commit.

## Sleeping workers and withdrawals

One run each at f6ca27ee, between the runs above. 869c424 has neither workers nor automatic payment. Times are in seconds, and exclude the attack's lead.

| row | measured | limit |
|---|---|---|
| `new-machines`: median; last | 0.16; 0.42 | |
| `disputes` | 20.70 | 17.94 |
| `validity-backlog`† | 37.06 | 29.99 |
| `attacked-backlog`† | 3.46 | |
| `slow`; `slow-50x`; `slow-5x` | 2.50; 2.69; 3.01 | 2.34 |
| `kill`; `kill-scheduler`; `kill-prover` | 18.99; 20.49; 18.82 | 17.4 |
| `lies`; `lies-tenth` | 39.35; 43.84 | 37.60 |
| `churn`† | 106.43 | 90.66 |
| `long-exit` | 12.49, against 10.2 in an earlier run; a root waits 0.10 | |

**`long-exit-lost-host` first gave no result.** My timeout of 200 s ended it, and was too short. It then ran once at 22272c9f on another idle machine, for six minutes:
32.6 s, against 28.8 s in an earlier run, and a root waited 0.11 s.

## Not measured

There was no time for `provers*`,
the other long rows, the load search or etcd's failover. [performance.md](../docs/performance.md) marks each figure that is older.
