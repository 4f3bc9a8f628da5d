# Where the CPU time of three hosts goes

On three separate 8-core machines a 20 s proof took 31 s, and a dispute of 60 segments 95.0 s against a target of 65 s
([separate-machines.md](separate-machines.md)). Loopback did not show it.

All runs here have full size, P = 20 s, 500 identities, 100,000 junk messages a minute and 500 Mbit/s links. The machines are
virtual, their links are tunnels that use their own cores, and their speed varies: one lost up to 2.5 cores to other tenants, and
was replaced. Each process's CPU time and each link's bytes were sampled every second. Each figure is **one run**.

## Roofline

| Work | Floor |
|---|---|
| On demand, by rounds | 3 x (20 s + 0.3 s for a witness) = 61 s |
| On demand, by CPU time | 1,218 CPU-seconds. 65 s needs 18.7 of the 24 cores, perfectly packed |
| The same, with the 17.5 cores that ten plain hashing processes a host obtained beside the junk | 70 s |
| `--validity`, with or without a lost host | 20 s + 0.3 s, if the last proof has a whole core |
| 13 machines | 20 s + 0.3 s |

So 65 s is below the floor of these machines. With nothing else running, seven proofs had seven cores there.

## Cores during the dispute

This is the host that gets most of the junk, and one machine in all three rows.

| | Executor | Replica | Rollup node | Tunnel and other system processes | Stolen | Idle |
|---|---|---|---|---|---|---|
| ca4cd08, an epoch every 130 s | 4.5 | 1.1 | 0.9 | 0.9 | 0.1 | 0.4 |
| ca4cd08, the real block rate after the seal | 5.0 | 1.15 | 0.15 | 0.85 | 0.2 | 0.6 |
| with the changes below and the C loop, the same rate | 5.7 | 1.0 | 0.1 | 0.65 | 0.15 | 0.3 |

The first row has a fault of the method. To keep a run short, the rollup produces an epoch in 130 s, and it kept that rate, 28 times
the real one, throughout the dispute. On loopback it stops after one epoch. The on-demand runs now restart the rollup nodes with
`epoch_interval = '1h'` 100 blocks after the seal. The validity and 13-machine runs keep the high rate.

**95.0 s was no regression from dae5c98's 78.1 s, as far as these runs can tell.** At the high rate, dae5c98 had 56 of its proofs
after 87 s on another three machines, and was stopped unresolved at 95 s. The run of the new code on those three is void, because
the previous load generator was still attacking them. So no pair compares both releases on the same separate machines.

## Changes

| Change | Cause | Its own gain |
|---|---|---|
| The prefetch stays with its own host's rollup node (38b5e85) | A follower trails the sequencer. Its first 404 moved the executor to the sequencer's node for good | That host sent 20 MB/s, and now 0.3 MB/s. A node that lags by over 500 ms is still bypassed |
| Jobs before the seal pause beside a job with a seal (38b5e85, 63c4f94) | Backups and the next epoch filled all 7 slots while the last segment was proved | 28.0 s to 24.8 s by pausing backups, and 21.0 s by pausing the next epoch too. The machines differed, and the other changes are included |
| Witnesses are decoded without a copy, a segment is published before its replay, and the last one has its own ledger (38b5e85) | Two replays lay between the seal and the last proof | Not measured alone. The last witness takes 0.2-0.3 s, and took 1.35 s on a slow host |
| Rejections of demoted clients share a read barrier every 25 ms (5f809b9) | About 40% of the junk is rejected by the state, and each such rejection asked the voters | About 0.35 cores in the replica and the tunnel: rows 2 and 3 above |

**A cost loop in C was rejected** (fc2022d, since reverted), because the system is written in Go. The Go runtime preempts the locked
thread every 10 ms, and it sleeps until another thread wakes it. On two sets of machines, in opposite orders, a prototype in C gave the
executors 3% more CPU time, and 7-9% on the busiest host. The third row of cores and the 24.8 s above also had that prototype, so
they are not figures of the product.

## Results

| On demand, real block rate | Machines | Proofs | Excess delay | Worst honest acknowledgement |
|---|---|---|---|---|
| ca4cd08 | first set | | 85.0 s | 171 ms |
| the changes and the C loop | the same, one replaced | 60 | 76.3 s | 114 ms |
| 56ebe9f | set A | 63 | 91.0 s | 187 ms |
| with the C loop | set A | 60 | 80.6 s | **304 ms** |
| with the C loop | set B | 60 | 75.2 s | 164 ms |
| 56ebe9f | set B | 60 | 79.4 s | 202 ms |

| At 56ebe9f, an epoch every 130 s | Result | Target | Worst honest acknowledgement |
|---|---|---|---|
| `--validity`, two runs on one set | 21.01 s, 20.96 s | 22 s | 34 ms, 33 ms |
| the same, the leader's host cut off 2 s before the seal | 21.45 s | 60 s | 77 ms |
| on demand, 13 machines, every rollup node at its download limit | 20.93 s | | 82 ms |

No finished run had a violation. In the validity runs the generator needed 3 s after the seal to bond its attackers, and 9 s with the
lost host, so junk and probes covered only the rest. The cause of the 304 ms is unknown; that host lost up to 0.9 cores to other tenants.

### Against dae5c98 on one machine

The two binaries alternated on a 32-core VM, with three loopback hosts of 8 cores and the same attack. To save time, each segment was
**one small block**, so these runs omit the witnesses. The lists are in the order of the runs, and none had a violation.

| On demand | Slots | Excess delay | Proofs | Replicas' CPU time | Worst honest acknowledgement |
|---|---|---|---|---|---|
| dae5c98 | 24 | 66.3, 65.3, 64.6 s | 61, 61, 60 | 164, 153, 144 s | 36, 27, 32 ms |
| 3d7c632 | 21 | 63.2, 62.5, 61.8 s | 61, 60, 60 | 124, 122, 110 s | 48, 25, 24 ms |

## Wrong guesses and rejected options

The times are those of 3 CPU-seconds a thread, on the three hosts beside the junk.

| Guess | Measured | Verdict |
|---|---|---|
| Nice 10 starves the proofs | 3.71, 4.83 and 3.35 s, against 3.63, 4.40 and 3.25 s at nice 0 | 3% on the two sound machines. Kept, for the acknowledgements |
| The idle scheduling class | 4.30, 6.16 and 4.47 s | Worse |
| Confining the proofs to seven cores | 3.92, 4.91 and 3.68 s | Worse |
| Ten slots, for two rounds | Ten processes got 5.8, 5.3 and 6.4 cores, and seven got 5.6, 5.2 and 6.2 | 3% more work, but every proof of a large dispute takes 35 s |
| A Go loop that yields, or does not lock its thread | No faster than the locked one, without junk | Rejected. It would also leave the thread that has nice 10 |
| Calls to C of 1 ms | Three times as many sleeps as the Go loop | The calls must be long |

Without junk, even long calls to C showed no gain in this test. Only the whole runs did.

## What is left

- **Two provers can still compute one job twice.** One finds the first executor of the ring full, and the other arrives just after a slot
  there is free. That cost 3 proofs in one of the five runs that counted them, and put 7 instead of 4 jobs on the slowest host's last
  round. A fix needs a way to ask an executor for a job without starting it.
- Placement ignores a host's speed. Even without duplicates, the slowest host ends 6 to 14 s after the fastest.
- A junk proof with 1,024 targets has their checkpoints read before and after its barrier: 0.24 cores on the busiest host.
