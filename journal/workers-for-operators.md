# Running and observing workers

[fleet-scheduler.md](fleet-scheduler.md) has the planner. This file has what surrounds it: the workers' directory, their records, and the
harness. The figures are single runs on three cores of a machine that other tests shared.

## Problem

Adding 100 executors took 100 `init` calls, two offline signatures and an hour's notice. A rented machine must start from something that
can be in an image, and must be worth nothing to whoever steals that image.

## What the directory holds

| Question | Options | Choice |
|---|---|---|
| Rollup URLs | Those of the executors, or those of `network.toml` | The public ones, later with a token of the workers' own. The executors' contain the priority token, and on an existing chain the nodes' credentials. Private nodes leave the list empty, and the worker then refuses to start |
| The certificate's DNS name | `worker`, as every other role has its name | None. A standard TLS client would have accepted it for a host called `worker`, and a client of the fourth release doesn't know the role |
| The ID | Stored in the data directory, or random for each process | Random. Machines are cloned with their disks, and two workers with one ID would share a row in every table |
| The executors' new port | Beside `listen`, or after all others | Last, so that no firewall rule of a new deployment moves |
| When an old deployment gets it | At any `init`, or only at `--upgrade` | Only then. An executor of the fourth release refuses a file with `worker_listen` |

A worker has no use for the replicas except the revoked certificates: a stolen executor could otherwise fill its slots for good. An executor
polls four times a second over open connections, which for 1,000 workers would be 8,000 calls a second. A worker reads the list once a
minute, from a random replica, and keeps no connection.

## Replacing the credential

The command revokes first, and then issues. In the other order, a missing CA key or a crash would leave the leaked certificate valid. It
revokes every certificate that the directory has had, so a repetition completes any interrupted run. With 300 workers, the command took
0.05 s, and the last connection ended 0.93 s later.

A grace period for the operator's own workers was rejected, because nothing tells them from the thief's. The command does not change
the workers' token at the rollup nodes, which would need a restart of those nodes.

## Task records

| Option | Verdict |
|---|---|
| The benchmark polls each worker, as it does the executors | Needs a list of addresses and an open port on each, and a killed worker takes its records with it |
| The planner derives records from its orders and reports | It knows neither the wait for data nor the operating system's counters, and a killed planner loses all |
| Workers send them to every executor | Four times the traffic, and readers must remove duplicates |
| **Workers send them to one executor, once a second** | Kept. A killed worker loses at most a second |

I first planned to send an idle worker's counters every 5 s. The table's rates would then begin up to 5 s before the attack, and a short
run would miss idle workers. Reading the counters costs 0.31 ms, so the interval is now constant.

The first version limited each stream to 20 messages a second, and counted the records after decoding them. That bounds nothing: a worker
chooses the number of its streams, and 1 MiB of `{},` decodes to 60 MB. A message now has at most 64 KiB, and all share one limit of bytes.

## An idle fleet

| Case | Measured |
|---|---|
| 200 idle workers, three executors | 0.5% of a core and 14 MB (proportional set size) for each worker; 0.14 cores for each executor |
| 300 idle workers, two executors | 1.0 cores for all workers |
| one of those executors is down | 1.6 cores, for the redials |
| it restarts | all 300 are back after 0.91 s, despite the limit of 128 pending handshakes |

So 1,000 processes on one machine need about 5 cores and 14 GB before they do anything. A profile of one shows no single cause; it sends
five reports a second to each executor.

## Workers that sleep

The product has no option to sleep or to lie. `arbiter-bench` runs the product's worker around another proof system, and sets the stand-in's
cost to zero. The real work remains, because a result must have the right roots. The operating system then reports almost no CPU time, and
the time table would call all of it waiting for a core, so the benchmark adds each task's sleep to its CPU time.

The faults start when an executor first has pending work, not at the flood. That one trigger also covers a validity backlog, and it is what
an autoscaler sees.

The first benchmark with three rollup nodes on one host failed once at its start: it took one node's safe epoch for the majority's.

Three errors of measurement showed only at full scale, on a VM with 32 cores:

- With a derived lead of 63 ms, 45 of 60 attackers came after the deadline. The row did a quarter of its work, beside a limit that counted all
  60. The limit now counts admitted roots, and each row sets its lead and checks that none was rejected.
- A backlog's table began when the cluster started, 17.7 s before the seal. That diluted the scheduler's mean of 1.48 cores over 56 s instead
  of 38 s. It now begins at the seal.
- An executor that did not serve `/tasks` yet was sampled as an earlier release, with counters of zero. The next sample then showed the
  machine's time since its boot: 283 busy cores.

## A checker for false receipts

The existing checks would have passed an executor that signs whatever a worker says, as long as a retry succeeds in time: a prover compares
each receipt with its own root, and discards a false one. So with `--workers`, a client requests the receipts of every resolved epoch, and
the checker compares them with the rollup. It uses resolved epochs, because proofs of a pending one would be ready before the attackers
entered. The planted defect `executor-trusts-workers` is caught by the first seed.

Executors prefer their own slots, so a run could pass without a worker ever having had a task. The history therefore counts the workers'
correct and wrong results, and is incomplete without both. The workers' faults are a schedule of their own behind a flag, which leaves every
existing seed's faults as they were.

That check failed the first run with all faults (seed 2): no lying worker had reported a result. The likely cause is that other faults had
stopped the proving meanwhile. The check is unchanged, and the fault now repeats until a liar has had a task.

## A kept chain on machines that can't copy files

Each host produces the chain alone, from its own configuration. The generated blocks depend on no clock, so three hosts reached the same
root. The group then starts on those stores, and seals all epochs as soon as the replicas run. That is too fast for a benchmark that waits
for the next seal, hence `--pending-epochs`.
