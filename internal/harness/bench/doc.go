// Package bench implements the commands run, age and strategies of arbiter-bench.
//
// The binary under test (--arbiter) writes the deployment with its own init, so run and compare can also measure the
// previous version. --work-dir selects the disk under test. Progress goes to standard error. CPU and memory figures
// come from /proc, and are 0 on other systems than Linux.
//
// # The attack
//
// The rollup node produces all epochs beforehand. The tool bonds the attackers and signs their proposals, then sends
// the seals and waits until a running bridge has accepted the roots.
//
// Each segment is one small block, unless you pass --blocks-per-epoch or --full-size. Give a full-size run a --window
// in which the executor can fetch the epoch. --chain op-geth uses three op-geth nodes instead of the reference rollup.
//
// Unless you set them, the window is 2 s, plus the flood's lead, plus time for the agents to catch up. The proof cost
// is 200 ms, or 1.25 times the flood's lead, so that every root is saved before a proof ends.
//
// The --identities attack the first epoch, and each extends one wrong root to --depth. With one root each, their faults
// are spread evenly over the segments, from a random one. With more, they are random. --descendants needs --depth 2.
//
// With --attacked-epochs, each of that many epochs has its own --identities, and all enter before the first deadline.
// --undisputed-epochs precede them. With --late-prover, the provers start after the seal, and --validity has a backlog.
//
// The value of --entry decides when the attackers act:
//
//   - early: post everything after the seal. Only then does the prover's process start, into the junk if there is any.
//   - seal: post everything right after the seal.
//   - last: start so that the last root lands just before the correct claim's deadline. The tool first times a sample
//     of the flood on a scratch cluster, and allows 1.5 times as long (3 times with junk).
//   - serial: enter one at a time from just before the deadline, each about 10 ms before the previous one's proof ends.
//
// --kill-leader acts 10 ms before the first deadline, and restarts the leader if there are fewer than 3 replicas.
// --unbonded-proof uses a new key on a new connection, and must beat the prover. Half of the --reads-per-second ask for
// the latest root, and half for recent epochs. --subscribers adds one stream per replica that is never read.
//
// --withdrawals starts that many in the first epoch, to targets that follow Zipf's law, and nobody claims them. The
// epoch and the hold grow with their number. Later epochs take 2 s. --lose-host then acts when half have been paid.
//
// # The report
//
// This list omits the fields whose names are their definition.
//
//   - violations: a wrong or stale root, an unresolved epoch, a lost acknowledged write, a ledger that disagrees with
//     its lists, a wrong or missing elimination, junk in the log, a refused honest request, a prover with more jobs
//     than attackers, or a process that exited.
//   - resolvedEpochs: epochs whose root the bridge accepted.
//   - maxExcessDelayMs: over all epochs: time at which the first bridge has the verified root on disk, minus the first
//     send of the round's seals, minus the window. It is negative if a validity proof ends the window early.
//   - firstEpochExcessDelayMs: the same for the attacked epoch alone.
//   - proofToLastRootMs: from the log entry of the last proof to the last verified root, if every deadline had passed.
//     An upper bound.
//   - maxHonestAckMs: first send to final answer, retries included, over the agents, the seals and the probes.
//     maxAgentAckMs covers the agents alone, from their metrics.
//   - maxSealToProposalMs: first send of a seal until the prover's metrics, read every 5 ms, show its acknowledged
//     proposal.
//   - maxResolutionToBridgeMs: the last deadline or proof of a round until the bridge has its last root. An upper
//     bound.
//   - withdrawalsPaid, holdToLastPaymentMs: the payments of the slowest running bridge, and the time from the end of
//     the first bridge's hold to its last. paymentReplicaCpuSeconds and paymentBridgeCpuSeconds cover that time.
//   - maxRootDelayDuringPaymentMs: over the rootsDuringPayment: the deadline until every running bridge has the root.
//     An upper bound.
//   - maxNewClientMs: a new anonymous client connects and verifies the latest root.
//   - bridgeRestartMs: with --restart-agents: process start until the bridge is ready.
//   - maxHonestReadMs, maxHonestConnectMs, unbondedProofAckMs: worst read, worst handshake, and the unbonded proof with
//     its handshake.
//   - faultProofsStarted, validitySegmentsStarted: the jobs of the busiest prover.
//   - proofsComputed, maxSealToBridgeMs: the proofs that all executors finished, and the delay with the window
//     included.
//   - failedJobs: those of all provers, among them each that ended with a false receipt.
//   - attackProposalsLate: the attackers' proposals that took effect at or after the first deadline.
//   - floodLeadMs, floodMs: how long before the deadline the flood started, and how long it took.
//   - logRejections: submissions in the log that the state machine rejected.
//   - junkCommitted: accepted submissions of junk senders, plus the log rejections beyond the number of rejections that
//     other senders saw. A replay that reached the log is not counted, because it is no rejection.
//   - replicaCpuSeconds, proverCpuSeconds: CPU time after start-up; the first is the sum over the replicas.
//   - replicaPeakRssBytes: peak resident memory of the largest replica.
//   - rollupTxPerSecond: with --chain op-geth: the rate of signed transactions in the measured epochs.
//   - initialDiskBytes, peakDiskBytes, finalDiskBytes: space allocated to the largest data directory.
//   - proverColdStartMs, proverFirstJobMs: with --entry early or --restart-agents: process start to first proposal, and
//     to first job.
//   - readsPerSecond, readP99Ms: achieved rate, and latency from each read's scheduled time.
//   - maxSubscriberDelayMs: from the first client that had a root to the last.
//
// # The time table
//
// A run that needs proofs also reports timeTable, for its last round. Package timetable defines its fields. It comes
// from what each executor serves at /tasks and /tasks/workers on its metrics port, so it needs no list of workers. For
// a version without those routes it has only the delay, the floor and the CPU time. Its times count from the first
// deadline, or with --validity from the last seal.
//
//   - floorMs: the least delay that the cost model of --proof-profile permits on all fleetSlots. The fewest proofs that
//     convict every admitted attacker start with the flood, and share the slots equally. It counts no transfer of data
//     and no lost host. It is not computed for serial attackers, decoys or --unbonded-proof. For --validity on one
//     host, it needs --late-prover and no attacker.
//   - proofCpuSeconds: the operating system's CPU time of all executors and workers, from when proving could start
//     until they were idle. It includes prefetching and the check of the cache. timeTable.cpuSeconds lists the tasks
//     apart. A killed worker takes its last second with it.
//   - originBytes: the data that the rollup nodes have sent since they started.
//   - workers: all that have run. fleetSlots: the executors' slots, plus the most that the workers had at one time.
//   - schedulerCores, schedulerPeakRssBytes: of the executor that has used the most CPU time outside its own tasks. The
//     first is that time, from when proving could start until the last root, as a mean number of cores.
//
// # Workers
//
// --workers are processes of `arbiter worker`, which have connected before the seal. With --sleeping-workers, or with a
// fault, they are processes of arbiter-bench that run the same worker around package testworker's proof system.
//
// A sleeping worker does each task's real work, and sleeps for the rest of its cost. Such a run measures the scheduler
// on more slots than the machine has cores, and its report has sleepingWorkers. The sleep counts as CPU time there.
//
// The faults of proving happen --fault-delay after an executor first has pending work. --kill-scheduler and the churn
// use SIGKILL, and no executor restarts. For --late-workers, the report has medianStartToFirstTaskMs and
// maxStartToFirstTaskMs: process start until the first task had a slot, over the lateWorkersWithTask.
//
// # Several hosts
//
// With --hosts, the rollup nodes produce and seal the epochs themselves, and the junk starts before the seal. A
// full-size epoch takes over a minute to produce. With --live-blocks, one node produces all but the last blocks first,
// and --chain-cache keeps them for later runs. The hosts then start on copies, and continue at --epoch-interval once
// the executors have prefetched that chain. A kept chain has the traffic of the --seed that produced it.
//
// --lose-host sends SIGSTOP to a host's processes, so that no connection is closed. The probes use that host too, so
// after --host-loss-delay their times include a failover.
//
// # Probes
//
// The agents send too few requests to reveal a short stall, so three probes run throughout. One makes a linearizable
// read every 10 ms, and one connects anonymously every 250 ms. The third bonds a new identity every 50 ms, connects it
// and backs the last correct claim, which an agent has already proposed. With --no-proposer it only deposits. Use
// --no-probe for CPU comparisons.
//
// # Junk
//
// Junk is encoded beforehand and sent open-loop over 256 anonymous WebSocket connections, 16 connections of bonded
// identities and 64 HTTP connections. Traffic per connection follows Zipf's law, and each replica gets about half the
// connections of the one before it. Connections are replaced at random, and a fifth of the anonymous ones before they
// can be demoted. A batch counts as one message.
//
//   - forged: proofs that name the honest prover; seals, deposits, receipts and authentications.
//   - validly signed: proposals from new unbonded keys; replays; copied receipts; 1,024 targets that a receipt doesn't
//     convict; validity proofs with a bad last receipt.
//   - from bonded identities: the same proofs, proposals with an unknown parent, stale withdrawals.
//   - large or broken: batches of 100 to 2,000 submissions; bodies of 0.5 and 16 MiB; truncated messages; queries for
//     1,000 items.
//   - stalled connections: 128 each of idle, slow header, slow body, and subscribed without reading.
//
// # Other machines
//
// With --deployment, the run waits for the rollup's next seals, one for each of --attacked-epochs, and prepares the
// attack during the first epoch's window, which must last that long. It measures each epoch from the start of its last
// read that found the epoch unsealed. --proof-cost and --proof-profile must repeat the deployment's values. The report
// has remote, and its proof counts, maxAgentAckMs, and the replicas' and agents' resources are not measured.
// junkCommitted omits log rejections.
//
// With --pending-epochs it attacks the oldest unresolved epochs instead, which a rollup that starts on a kept chain
// seals at once. It then measures each from its deadline.
//
// The time table needs the metrics ports of the executors and the rollup nodes, which init binds to loopback. In
// their metrics_listen, replace 127.0.0.1 with the host's address on a private network, and keep the port. The table
// names each process that did not answer. The machines' clocks need not agree.
//
// # Age
//
// The command age resolves undisputed epochs with a 1 ms window. It reports these fields under young, at a tenth of the
// epochs, and under old, at the end.
//
//   - restartMs: after SIGKILL: process start until the replica serves the latest root.
//   - rejoinMs: the same with an empty data directory.
//   - runningRssBytes, restartedRssBytes: memory of a replica that never stopped, and of the restarted one.
//   - diskBytes: the largest data directory.
//   - resolvedEpochs: the age at which the sample was taken.
//
// runningRssSeriesBytes lists the memory of the replica that never stopped after each tenth of the epochs, and so shows
// whether it levels off.
//
// # Strategies
//
// The command strategies searches for timed backings and self-convictions that cost a prover the most, with three
// epochs pending. It runs the known hard strategies, and then mutations of the worst ones so far, each on a new
// cluster. Compare maxJobsPerBond, and maxDelayPerBond in proving times, with the bounds of package schedule.
//
// maxCpuPerBond counts every task but the confirmations, also an interrupted or repeated one, in proving times. More
// than 1.4 is a violation. By default a segment has 20 blocks and a proof costs 1 s, so that proofs are split.
package bench
