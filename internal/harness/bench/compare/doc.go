// Package compare is the command arbiter-bench compare. It runs three replicas of each system with fsync on, one
// cluster at a time and a new one per phase. Both get the same payloads from the same number of closed-loop clients,
// through their own Go clients, over connections spread evenly across the replicas. etcd stores a proposal's binary
// encoding under its claim ID. It checks no signature and uses no TLS, while arbiter verifies each proposal and uses
// mutual TLS between replicas. After each phase, every acknowledged key must be present, and 100 values are read back.
//
// The phase small measures writes of 60 checkpoints (2 KB), from 50 identities with Zipf shares, and then linearizable
// reads. large makes 1/25 as many writes of 3,600 checkpoints (115 KB). kill and pause are the two failovers. With
// --etcd none, etcd's fields are 0.
//
// Two further --phases measure only arbiter. partition silently cuts the leader off from its peers. snapshot writes
// while one follower is down, and then kills the other and starts the first, which must install a snapshot before any
// write commits.
//
// The phase slow measures both systems through proxies, with all clients on the two followers. After 1 s the leader
// gets a fault for 6 s, or until the writes are exhausted: a round trip of 1.2 s (at once, rising for 3 s, or in half
// of every 1.2 s), links of 10 Mbit/s, 20% loss, 5% of the time on a CPU, or syncs of 300 ms. The last needs strace.
//
// The report has these fields for each system:
//
//   - writesPerSecond, writeP99Ms, writeCpuMicros: throughput, latency, and CPU time of all replicas per request.
//     largeWrite... and read... are alike.
//   - singleWriteMs: median latency of one client.
//   - largeWriteDiskPercent: payload bytes of all three replicas, as a share of diskSyncedBytesPerSecond.
//   - failoverMs, failoverTrialsMs: median and each trial: SIGKILL of the leader under full load, to the first
//     acknowledgement of a later write.
//   - pausedFailoverMs, pausedFailoverTrialsMs: the same with SIGSTOP, which closes no connection.
//   - slowLeaders: for each fault, the throughput before and during it, and the latencies of the writes that were in
//     flight during it. The clients are closed-loop, so one short stall shows in maxMs and not in p99Ms.
//
// During a failover, a new write goes to a surviving replica every 2 ms, so the figure contains no client timeout.
// etcdWithArbiterTimeouts has the failover fields for etcd with arbiter's default election timeout.
package compare
