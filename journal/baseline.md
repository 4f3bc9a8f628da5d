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
