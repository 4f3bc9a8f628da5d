# The third release's figures

The question was whether the targets hold on the finished release, and whether the lead over etcd in bursts lasts for 60 s.

Three fresh 32-core VMs ran one measurement at a time, all with this release's `arbiter-bench`. "Old" is dae5c98.

| VM | new binary | seeds | its CPUs' wait for the host, as a share of the CPU time used |
|---|---|---|---|
| A | 5ef9afa | 73101-73105 | 3-8% in the short rows, under 1% against etcd |
| B | d136727 | 84201-84206 | 4-21%; 42% in the partition trials |
| C | 2b47f2f | 95301-95306 | under 1% |

The host had other tenants. There was time for two sustained runs of the new binary and one of the old, not three of each,
and most settlement rows ran only on the new one.

## Against etcd, for 60 s

Every write phase lasted 60.0-60.2 s, and every acknowledged key was present afterwards. A cell has requests a second, p99 in ms, and
the replicas' CPU time per request in us. Memory was not sampled.

| phase | VM | new | etcd | old | roofline ([write-path.md](write-path.md)) |
|---|---|---|---|---|---|
| 2 KB writes | A | 33,388; 27; 503 | 16,956; 78; 609 | | 65,000-80,000, the serial applier; 146 us |
| | B | 24,851; 43; 523 | 13,667; 85; 689 | 27,318; 40; 550 | |
| reads | A | 169,625; 3.0; 43 | 81,538; 7.8; 162 | | 740,000 at 43 us on 32 cores, without the clients' CPU |
| | B | 115,969; 8.4; 48 | 71,744; 8.9; 179 | 98,405; 8.3; 48 | |
| 115 KB writes | A | 2,331; 357; 2,666 | 1,206; 740; 2,007 | | 2,350 at the probe's 812 MB/s |
| | C | 2,399; 339; 2,852 | 1,395; 767; 2,771 | 2,205; 336; 2,727 | 1,460 at the probe's 506 MB/s |

A small write costs 503-523 us when sustained, against 330-354 us in a burst. Compactions of a state with up to two million claims
are the probable cause; no profile was taken. On C arbiter exceeded the disk probe by 63%, so the disk's rate varies between
minutes and the probe is only an estimate of its limit.

## Did the shrinking window slow anything?

e6ccd49 was suspected, on single runs ([identity-flood.md](identity-flood.md)). "Disabled" is the new binary with
`slowCommandBytes = minCommandBytes`. The three binaries ran in rotating order on A.

| measure | new | disabled | old |
|---|---|---|---|
| 200,000 small writes, a second | 25,926; 38,676; 37,807 | 23,393; 35,941; 27,371 | 21,662; 37,576; 27,789 |
| `long-roots`: worst acknowledgement, ms | 185; 159; and 282 on C | 148; 179 | |
| its memory, MB | 504; 509; and 505 on C | 514; 508 | |

These runs show no slowdown, so the change stays. The 282 ms had no control beside it, and the earlier 342 ms was also with the
change, so an effect on the tail is not ruled out; dae5c98 once took 283 ms. Its gain did not reappear either: on C,
`long-identities` took 209 ms new and 203 ms old.

## The other rows

Times are in ms. A roofline with P counts rounds of proofs on 8 slots.

| row | new | old | roofline |
|---|---|---|---|
| `idle` | 9.8 (A); 12.4, 6.5, 11.4 (B) | 6.7 (C) | 6: three commits and the signatures |
| `distant` | 223, 172, 226 (B) | 168 (C) | 160-240: two or three round trips |
| `flood` | 268 (A); 551, 400, 674 (B) | | P minus the flood's lead, or P / 5: 188; 309, 189, 401 |
| `spread-5000` | 3,882, 3,835, 3,781 (B) | | 8P = 4,000, minus the lead |
| `serial-50` | 488, 504, 484 (B) | | P = 500, minus the lead |
| `serial-8` | 487, 491, 491 (B) | | the same |
| `serial-self-elimination` | 494, 492, 485 (B) | | the same |
| `serial-backers` | 436 (A); 460, 443, 440 (B); 1 job | 473 (C); 8 jobs for 2 bonds, a violation | the same |
| `serial-decoys` | 2,027, 2,004, 2,020 (B) | | 4P = 2,000, minus the lead |
| `combined` | 2,219, 1,184, 1,848 (B) | | P / 5: 1,175, 969, 1,323 |
| `long-full-cost` | 16,219, 17,665 (B); 17,429 (C) | | P = 20,000, minus the lead |
| `depth-200`, proof to last root | 112, 57, 70 (B) | | 26 of CPU: two recoveries of 65 us a root |
| `depth-2000`, the same | 520, 398, 367 (B) | | 260, likewise |
| `junk-100000`, acknowledgement | 11.8, 6.3, 7.7 (B) | | 1.5-1.8: an unloaded write |
| `junk-1000000`; `junk-10000000` | 5.8; 47 (C) | | the same |
| `long-identities`, acknowledgement | 195, 219 (B); 209 (C) | 203 (C) | a few batches of proofs, 30-38 each |
| `long-roots`, acknowledgement | above | | 145-167: the slowest entry's application |
| `readers`, p99 | 10.1 (A); 10.2, 8.9 (B); 11.7 (C) | 11.0, 9.0 (B); 9.5 (C) | about 1: a round trip and one entry's application |
| `subscribers` | 48 (C) | | not computed |
| `failover`, SIGKILL | 24, 28, 25 (C) | | an election and a commit: about 5 |
| `long-partition` | 516-587 in 29 trials, 658 in one (B) | | the election timeout |
| `long-snapshot` | 4,957 (A); 4,785 (C) | 4,743 (C) | 500: about 400 MB at 800 MB/s |

The snapshot row is the furthest from its roofline, and no work on it was done. It includes the process's start.

On B, `flood` had 1,870, 7,135 and 1,273 of its 20,000 roots refused, which the script marks as a miss. They probably arrived
after the cutoff on the slow VM; the reasons were not kept. The run on A, and every `combined` run, admitted all roots.

## Figures of the second release that were not measured again

They were in the manual until this release. † marks a commit before dae5c98. `distant` with five replicas † took 211-293 ms and
missed its 260 ms in five of six runs. A paused leader † was replaced in 513-586 ms over 30 trials. After SIGKILL, etcd took
1,105-1,548 ms, or 502-639 ms with arbiter's timeout.

A running replica's memory † is 394 MB after 40,000 epochs, and stays at 442-449 MB from 80,000 to 360,000. The last sample,
at 400,000, is 468 MB, for an unknown reason. That is one run of `arbiter-bench age --epochs 400000` on 8 shared cores.
Ten years are 88,000 epochs.

### On separate machines

Each machine has 8 cores and a link capped at 500 Mbit/s, and a further machine runs the benchmark. The links are tunnels
that use the machines' cores, and processor speeds differ between machines. Each figure is one run †.

```sh
arbiter init --dir trial --hosts a,b,c --executor-hosts d,e,f,g,h,i,j,k,l,m --executor-slots 6 --proof-cost 20s \
  --accounts 4000000 --tx-per-block 30000 --window 45s --epoch-interval 130s
# Install the hosts and bond the agents as in operations.md.
arbiter-bench run --deployment trial --identities 500 --proof-cost 20s --junk-per-minute 100000
```

| full-size epoch, 500 identities over all 60 segments, P = 20 s, 60 slots | excess delay | target |
|---|---|---|
| with junk | 20.97 s and 21.34 s | 21.5 s |
| the leader's host and one executor machine are cut off halfway | 41.46 s | 42 s |

The executors had prefetched the epoch. Without that, its 1.4 GB of witnesses would add at least 27 s on these links.

The next table has three voters and three non-voting replicas. 100 connections to each of three replicas send junk of
166 KB as fast as it is read (`run --deployment DIR --mix FILE --junk-url URL`).

| voters' distance | junk goes to | honest acknowledgement | resolution to bridge | new client | excess delay |
|---|---|---|---|---|---|
| LAN | non-voting replicas | 20 ms | 13 ms | 30 ms | 28 ms |
| LAN | voters | 18 ms | 13 ms | 31 ms | 28 ms |
| 80 ms | nobody | 167 ms | 88 ms | 575 ms | 219 ms |
| 80 ms | non-voting replicas | 179 ms | 88 ms | 575 ms | 240 ms |
| 80 ms | voters | 189 ms | 95 ms | 580 ms | 248 ms |
| target | | 250 ms | 250 ms | 1 s | |

### Rollup and witnesses

`arbiter-bench rollup --blocks 900 --executor-slots 15 --proof-cost 3s` has 4,000,000 accounts and 30,000 transfers a block.

| measure † | measured | target |
|---|---|---|
| 15 proofs of 3 s at once, with the epoch prefetched | 3.40-3.51 s | |
| the same if each must download its witness | 7.28-7.82 s | |
| prefetching those 15 segments over loopback | 2.9-3.1 s | |
| the rollup node's peak memory | 1.54-1.70 GB | 2 GB |
| the executor's peak memory | 2.64-2.92 GB | |
