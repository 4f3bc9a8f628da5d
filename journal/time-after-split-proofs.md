# Where the time goes with split proofs

Three loopback hosts with 8 cores and 7 slots each, full size, P = 20 s and 100,000 junk messages a minute. The rows are those of
`scripts/targets.sh`. [time-before-split-proofs.md](time-before-split-proofs.md) has the earlier design, and
[split-proofs.md](split-proofs.md) this one.

## First runs

One run of each row on the first version, before its review and without huge pages:

| Row | Delay | Target | Limit | CPU time of the tasks | Critical path |
|---|---|---|---|---|---|
| one attacker | **4.20 s** | 4 s | 2.69 s | 24.6 s, and 2.4 s lost | joins 1.00, leaf 0.95, no core 0.92, wrap 0.70, data 0.48, pass 0.21 |
| the planner's host is lost | 4.24 s | 7 s | 2.69 s | 25.0 s | between tasks 1.42, joins 1.00, wrap 0.70, leaf 0.63, pass 0.29 |
| `expensive` | 10.27 s | 11.5 s | 9.15 s | 27.0 s | joins 4.00, wrap 4.00, leaf 1.82, slot 0.42 |
| flood | 0.49 s | 3 s | 0 | 23.8 s, and 0.3 s lost | leaf 1.89, wrap 0.70, joins 0.60 |
| 500 identities | **62.43 s** | 62 s | 56.74 s | 1,213 s | slot 59.15, joins 0.80, wrap 0.70, leaf 0.46 |
| `--validity`, a block a second | 1.60 s | 2.5 s | 1.22 s | 1,205 s | wrap 0.70, data 0.32, leaf 0.28, join 0.20 |
| `--validity`, an epoch in 130 s | 2.61 s | 3 s | 1.88 s | 1,231 s | joins 0.80, wrap 0.70, leaf 0.63, data 0.24 |

The lost host's run had a worst acknowledgement of 564 ms, which includes a failover. The others had at most 73 ms.

Six more runs on a new VM looked into the two misses:

- One attacker: **4.51**, 3.44, 3.31 and 3.51 s. Both slow runs were the first on their VM. Their leaves used 0.95 s of CPU time in
  1.5-2.4 s, with idle cores. That fits the first touch of 900 MB of memory that the hypervisor has not backed yet, but I did not
  measure the faults.
- 500 identities: **63.32** and **70.57 s**. In the second the hypervisor withheld 216 CPU-seconds, so it says nothing about the design.
  In the first, all 21 slots were occupied from 1 s to 60 s. The tasks waited 5% of that time for a core, and used 1,229 s of CPU time,
  of which joins explain 8 s. The rest is real work that exceeded its task's charge.
