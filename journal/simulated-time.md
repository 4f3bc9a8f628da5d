# Consensus and replica tests on simulated time

## Problem

CI failed twice in two runs on 32 cores, in `TestDelayedProposalHasNoEffectAfterItsOutcomeWasReported` and
`TestVoterOutsideTheStoredMembershipIsAWitness`. Eight packages shared one disk, an fsync took up to 2.3 s, and the leader gave its
role away. Most of the 139 tests in `internal/node/consensus` and `internal/node/replica` assume that it stays, so fixing those two would
have left the others.

## Options

Only the last one was built.

| option | why not |
|---|---|
| longer timeouts, or fewer packages at a time | a busier machine breaks them again, and the thresholds of the slow-disk rule are constants |
| temporary directories on tmpfs | it removes the disk but not the competition for cores |
| a consensus core that is a pure state machine | it would allow exact replay, but needs a rewrite |
| **`testing/synctest` with an in-memory network** | chosen. Neither CPU time nor a system call advances that clock, so load only makes a test take longer |

The files stay real, because rollback detection reads inode generations and birth times.

## What it took

- `transport.Dialer` is an option of the host, and `internal/harness/memnet` implements it. A prototype used `bufconn` and a global table
  of sockets. `memnet` differs in two ways. Each write takes 250 µs, so that an endless exchange of messages cannot stop the clock. And a
  write never blocks, because `crypto/tls` holds a mutex meanwhile.
- The uptime started with the process, which is 27 years after the simulated clock's start. Each host now has its own, so the tests also
  run with the different uptimes that real members have.
- An fsync can take exactly 0 ns, which meant "unknown". The stopwatch reports at least 1 ns.

## What failed

The clock advances only while every goroutine is blocked on a channel, a timer or a `sync.Cond`. A goroutine that waits for a `sync.Mutex`
stops it, and the test hangs if the holder waits for simulated time.

| cause | tests that hung | fix |
|---|---|---|
| a test held the store's read lock to keep a follower from applying | 2 | it stalls the follower's disk, and now requires `DeadlineExceeded` instead of any error |
| `pebble.Open` syncs under its mutex, and Pebble's compaction scheduler takes that every 100 ms | 2 | `faultfs.OpenSimulated` gives those syncs no delay. The test that needs a slow installation now asserts its duration |
| `Roots.Certify` was a busy loop for a root that differs from the resolved one | 1 | a product bug: on real time it used a core for 1 s. Only a new signature wakes the callers now |
| our own mutexes that are held during an fsync: the manifest's, the log bounds', and those of `faultfs` | none; found by reading | `iomutex.Mutex`, which waits on a `sync.Cond` |

The clock also stops when the test function returns. One run of a test then reported a deadlock, because a relay had yet to receive the
end of its connection. The fixtures sleep for an hour after their last node has stopped.

A loop without a pause is limited only by the network's latency. One test committed 9,000 entries while it waited 4.5 s for a compaction,
and took 63 s under the race detector. Load generators now pause for 10 ms.

## Cost

`clocktest.RunTest` uses one processor, to avoid a crash of the race detector, so the tests of a package no longer run in parallel. The
race detector still sees unordered accesses, but truly simultaneous execution is left to the end-to-end tests and the fault runs.
Runs cannot be replayed, since the scheduler, map order and election jitter still vary.

## Results

The machine was busy with other work throughout, at a load average of 27-42 on 32 cores.

| run | result |
|---|---|
| each of the 139 tests 40 times, without the race detector, on tmpfs | no failure |
| 150 tests, with the new ones of slow-leader.md, 3 times each with `-race`, 16 processes on 4 cores, and for the first 3 minutes beside four threads that wrote and synced files | no failure. That load raised an fsync only to 0.4 s |
| both whole packages 28 times in shuffled order, without the race detector, on tmpfs | no failure |
| the four tests of `internal/rollup/group` that start a log, 10 times with `-race` | no failure |
| one run of each package, on one core | consensus 46 s and replica 43 s; with `-race` 133 s and 135 s |

The tests of `internal/rollup` and of the node's API still use sockets and real time.
