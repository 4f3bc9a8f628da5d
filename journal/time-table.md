# Measuring where the time of proving goes

The delay of a dispute was one number, and its causes had to be guessed from log lines. The redesign of proving also needed seven
full-size rows, three times each for two releases, and one such row took 150 s before its attack began. The
[first results](time-before-split-proofs.md) are in their own entry.

## The source of the data

| option | why not, or why |
|---|---|
| Prometheus histograms | They have no start and end for one task, so they give neither a critical path nor duplicates |
| Parsing the logs | It needs the files of every machine, and makes log texts an interface |
| A bounded log of task records on the metrics port (chosen) | One GET also returns the operating system's counters and the machine's clock |

The benchmark polls every 200 ms, and not once at the end, for two reasons: the table needs the counters at the 90% mark, which is
known only afterward, and a lost host answers nothing at the end. It converts each machine's times with the poll that had the shortest
round trip. After the last root it polls until the executors are idle. Without that, the flood would report no lost proof, because an
executor continues an abandoned job for 5 s.

**A wrong first version** counted every completed proof as useful. The flood then showed 346 s as done, although one proof of 20 s had
convicted everybody. A task that ends after the last root now counts as lost. One that ends before it still counts as done, needed or
not, so the table also gives the CPU time of the fewest proofs.

## The limit

A balanced tree gives 0.4 s + 0.945 s + 5 x 0.2 s + 0.7 s = 3.05 s for 21 slots, which is no limit: early leaves can start during the
serial pass, and be larger or deeper in the tree. So the benchmark searches. For a candidate end time, each possible leaf has room for
d joins, and by Kraft's inequality a tree exists only if the leaves' 2^-d sum to at most 1. A dynamic program minimizes that sum over
the divisions into at most one leaf a slot, and a binary search finds the earliest time. That gives 2.79 s on 21 slots, 2.5 s on any
number and 9.3 s in the `expensive` profile. With arriving blocks it gives 1.22 s at one a second, and 1.88 s for an epoch in 130 s.

The number of proofs is a minimum set cover of the attackers by their faults' segments, found by branch and bound. If the search
exceeds its budget, as with 3,600 segments, the table says "the fewest known". The limit assumes that all roots are known when the flood
starts, although they take 1.3-1.7 s to arrive. So it is 0 s for the flood, where about 1 s is the practical limit. For several proofs it
shares the slots equally, so a staggered schedule could be slightly faster.

## Cheap rows

| option | result |
|---|---|
| Produce the epoch in every run | 130 s a row at the earlier rows' rate, and 72 s at the least |
| Several rows on consecutive epochs of one deployment | Not built. Each epoch must still be produced, and its prefetch would disturb the row before it |
| Keep a whole deployment | Not built. It ties the copy to one release, one window and one profile |
| Keep only a rollup node's store (chosen) | `init --chain-config` continues it under a new genesis, with either release. Start to seal takes 19-21 s |

Of those seconds, 11-13 are the executors' prefetch, 3 flush their caches to disk and start the services, and 5 produce the last 90
blocks. The executors of the earlier rows had prefetched the epoch too, during its production. The shortcut reproduces the earlier figures:

| row | earlier | from a kept chain |
|---|---|---|
| one attacker | 20.0 s | 20.0 s, 20.1 s |
| flood | 18.4-19.9 s | 18.5 s, 18.7 s |
| 500 identities | 63.8-64.9 s | 64.0 s; 69.4 s on a busy hypervisor |
| `--validity` | 20.6 s | 20.4 s, twice |

Two things had made the earlier rows easier, and are fixed. A single attacker always chose segment 0, whose ledger needs no replay.
And on three hosts the junk started only after the seal, which would have spared most of a 2 s validity proof.

## Failed runs

- The bridges never became ready. A deployment that continues a chain releases nothing until a guardian has imported the earlier
  releases, so the benchmark now imports none.
- The first full-size run failed after producing its chain. `ARBITER_SEED`, meant for the benchmark, reached `init`, which refuses it
  beside `--chain-config`. `init` now gets no such variable.
- The first run with 3,600 checkpoints reported a violation. Above 2,330 pending proposals of that size, an identity must back a claim's
  ancestors first, and the probe backed epoch 200 directly. The rule is right, so after that refusal the probe backs epoch 1.
- With `--attacked-epochs 3 --entry early`, a test convicted 2 of 6 attackers. The flood had outrun the proposer, so the later epochs'
  roots had no parent. The flood now waits for those parents.
- On a small machine, a 2 s window ended while the attack was still being prepared, and the run passed without any attack. That is now
  a violation, and the default window of an epoch that the deployment seals itself is 8 s longer.
