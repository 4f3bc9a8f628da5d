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
