# Where the time goes before proofs are split

This is the state at 869c424, where one proof runs on one core. P is the CPU time of one segment's proof, 20 s unless stated. An
epoch has 60 segments of 60 blocks. At full size it has 1.36 GB of data: a 64 MB ledger, and 21.6 MB of inputs a segment.

## On 19 machines

Three hosts and 16 executor machines (112 slots), each with 8 cores and 500 Mbit/s; default settings; full size; no junk. One
attacker a segment enters 1 s before the deadline. Each column is one run, on VMs whose links are tunnels. Times count from the
deadline, and triples are half / 90% / last.

| | 8 epochs pending, caches as full as they get | 1 epoch, machines start with the attack |
|---|---|---|
| last root at the bridge | **360.6 s** | **94.9 s** |
| limit | 86 s: 480 x P / 112 slots | about 20 s: 1.36 GB at the hosts' 93 MB/s, the workers' ledgers, and one split proof |
| proofs finish | 108 / 312 / 361 s | 62 / 91 / 95 s |
| machines finish | 346 / 354 / 361 s | 79 / 95 / 95 s |
| a job waits for data | epochs 1-3: 0.3 / 1.0 / 1.4 s; epochs 5-8: 57-67 / 60-75 / 62-77 s | 42 / 72 / 75 s |
| a job computes | 20.2 / 22 / 24.5 s | 20.2 / 20.5 / 26.7 s |
| slots until 90% | **26% computing, 74% waiting for data** | 13% computing, 75% waiting for data, 13% idle |
| sent by each host; by each executor | 31 MB/s, its cap; 0.1 MB/s | 32 MB/s; 0.05 MB/s |
| waiting for disk | under 0.02 cores | the same |
| why the last were last | queued for the hosts' bandwidth | the same |

Until the 90% the hosts sent about 29 GB, for the 6.8 GB that no cache held. Filling three epochs of cache took 13 minutes, because
each executor downloads everything. Epoch 1 took 40.1 s although it needed only 60 of the 112 slots.

## On one machine

| case | measured | limit | cause |
|---|---|---|---|
| three 8-core hosts, full size, junk; 50 identities send 20,000 roots from 3.5 s before the deadline | 18.4, 18.9, 19.9 s | about 1 s | a proof has one core. 18-21 jobs start, and 1-3 suffice |
| one attacker; 8 to 1,000 idle executors* | 20.0 s | 2.5 s | the same |
| 1,000 attackers in 200 epochs; 1,000 executors* | 174 s | 20 s | a job asks executor after executor, under one mutex |
| `--validity` with a backlog of 200 epochs; 1,000 x 8 slots* | 4 epochs after 560 s | 30 s | the same; 90% of the slots idle |
| that backlog and one attacker* | 108 to 306 s | 2.5 s | the same. This breaks `delay_bound` |
| one executor slows 50x; 63 are idle* | 160 s | P or less | no second copy before 60 s + 4 P |
| two of 64 are 5x slower, and the attacker picks their segments* | 100 s a bond | the same | placement is `segment % count` |
| the only prover restarts at 75%* | 35 s | P | running proofs are abandoned |
| add 100 machines | 100 `init` calls, two offline signatures, a restart and one hour's notice | seconds | each executor has a governed key, of at most 256 |

Rows marked * are single runs with executors that sleep instead of computing, so they measure only the scheduling.

The arbiter itself adds about 10 ms to an epoch. Proving adds all the rest.

## The benchmark's own table

`arbiter-bench run` now prints this table itself ([method](time-table.md)). These runs have the design of 869c424 with task records
added, on a 32-core AMD EPYC VM: three loopback hosts of 8 pinned cores, 21 slots, full size,
P = 20 s and 100,000 junk messages a minute. Each column is one run at d68edf8, and the last row has an earlier run with another seed.
Times count from the deadline.

| | one attacker at the deadline | 50 identities, 20,000 roots from 3.5 s before it | 500 identities over all segments |
|---|---|---|---|
| row of `scripts/targets.sh` | `long-dispute-one` | `long-dispute-flood` | `long-dispute-spread` |
| last root at the bridge | **20.14 s** | **18.65 s** | **69.43 s** |
| limit | 2.69 s: the shortest proof on 21 slots, 2.79 s, minus a lead of 0.10 s | 0 s: one proof convicts all 50, and 2.79 s is less than the lead | 56.74 s: 60 x P / 21 slots, minus a lead of 0.40 s |
| proofs finish before the root | one, at 20.13 s | one, at 18.62 s | 60, at 45.2 / 67.8 / 69.4 s |
| machines finish | one, at 20.13 s | one, at 18.62 s | 68.0 / 69.4 / 69.4 s |
| a proof waits for data | 0.17 s | 0.48 s | 0.24 / 0.61 / 0.84 s |
| a proof computes | 20.05 s | 21.57 s | 21.6 / 24.2 / 24.6 s |
| slots until 90%: computing; waiting for a core; for data; idle | 5%; 0%; 0%; **95%** | 84%; 14%; 2%; 0% | 83%; 8%; 1%; 8% |
| executors' CPU time: total = done + lost + outside any task | 66.0 = 20.2 + 0 + 45.8 s | 431.4 = 20.2 + **403.5** + 7.7 s | 1,245.4 = 1,213.9 + 0 + 31.5 s |
| sent by the rollup nodes; all loopback traffic | 0.3 MB; 320 MB | 0.3 MB; 539 MB | 0.9 MB; 963 MB |
| waiting for disk; stolen by the hypervisor, for each host | 0.01; 0 cores | 0.03; 0.28 cores | 0.02; 0.25-0.33 cores |
| why the last was last | 20.05 s on one core | 20.2 s on one core, and 1.4 s without a core, beside about 20 proofs that nobody needed | its segment was requested after 49.3 s, in the third round |
| worst honest acknowledgement | 24 ms | 48 ms | 99 ms |
| the earlier run: delay; CPU time | 20.03 s; 67.4 s | 18.53 s; 442.9 s | 64.04 s; 1,251.7 s, with the binary of 869c424 |

The two runs of the last column differ by 5.4 s. The slower one had a busy hypervisor: its virtual CPUs waited 115 s for real ones,
and 0.7 s in the other.

The 45.8 s outside any task in the first column are the two idle executors, which each use a core to check their cached epoch
against its seal. That takes over a minute, which the default window covers and this 3 s window does not.

| further rows, one run each | delay | limit | CPU time | what the table showed |
|---|---|---|---|---|
| one attacker, and host 1 freezes 1 s later | 21.80 s | 2.69 s | 50.2 s | the proof that finished was requested after 1.81 s. Worst acknowledgement: 757 ms |
| `--validity`, a block a second, from the seal | 20.39 s | 1.22 s | 2,111 s | the last segment's proof starts at the seal. 784 s are duplicates |
| `--validity`, an epoch in 130 s | 20.41 s | 1.88 s | 1,954 s | the same. 362 s are duplicates, and 323 s are lost |
| 2 full-size epochs, 20 attackers each | 61.07 s | 37.10 s | 958 s | 40 proofs took three rounds on 21 slots: the last waited 20.5 s for its executor, while 26% of the slots' time was idle |

The brief's combined attack on a small chain of 3,600 blocks an epoch, with one executor of 21 slots, and the flood from 3.5 s before
the deadline:

| checkpoints; P | excess delay | proofs' CPU time | roots admitted of 29,950 | worst honest acknowledgement | replicas' CPU time; memory; disk |
|---|---|---|---|---|---|
| 60; 20 s | 16.96 s | 423 s | 29,950 | 49 ms | 67 s; 352 MB; 95 MB |
| 3,600; 1.02 s, two runs | 1.90 s, 1.91 s | 33 s, 32 s | 5,477, 4,692 | **261 ms, 405 ms** | 153 s; 414 MB; 660 MB in the second |

With 3,600 checkpoints the proofs ended before the first deadline. The delay is the 1.8-1.9 s that the agents need to propose 200
claims of 115 KB, which moves the last deadline. That run also has a window of 24 s instead of 6 s, and so 18 s more of junk in its
replicas' CPU time.
