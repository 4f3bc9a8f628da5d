// Package chaos is the command arbiter-bench chaos.
//
// # The deployment and its load
//
// A run has 3 or 5 voters, a non-voting replica, three rollup nodes, a proposer, two provers, two executors, two
// bridges and a monitor. W is 3 s, P is 250 ms, and an epoch is sealed every second. Under the combined attack, W is 10
// s and an epoch is sealed every 50 ms.
//
// Clients deposit, withdraw, retry and read on all replicas. Attackers post wrong claims at the seal, in branches, and
// on both sides of the deadline. A rollup user makes withdrawals, and leaves half of them to the bridges' automatic
// payment. It claims each of the others on both bridges at once, and again later.
//
// # Faults
//
// Each group below injects one fault at a time, and all groups run at the same time.
//
// Replica faults hit a minority unless stated otherwise, and usually include the leader.
//
//   - kill, terminate, pause: SIGKILL, SIGTERM, SIGSTOP.
//   - long_downtime: Down until it needs a snapshot. Seeds not divisible by 3 retain only 2 s of the log, and fail if
//     no snapshot is installed.
//   - partition, one_way_partition, partial_partition: Silent links: both ways, one way, or between one pair. Clients
//     stay connected.
//   - quorum_loss: A majority is killed, paused or isolated for longer than W.
//   - power_loss: All voters lose or tear their unsynced writes, and lose unsynced directory entries. A bare majority
//     returns first.
//   - overlapping_faults: 16 kills, power losses and link changes at most 300 ms apart, on any voters.
//   - wiped_disk, old_disk, damaged_disk: An empty directory; an earlier copy; a file with a flipped bit or a zeroed
//     end, truncated or deleted. Half of the recoveries are interrupted by a power loss.
//   - full_disk, stalled_disk: ENOSPC, or syncs that block. The replica must leave service, and another must lead.
//   - slow_disk, slow_disk_election: Syncs take 0.3 to 1.5 s. In the second kind, an election needs the vote of a
//     replica whose syncs take 0.3 s.
//   - metadata_change: Every voter's files get a chown, chmod, touch or hard link, and all voters then restart at once.
//   - wiped_after_acknowledging, restored_after_acknowledging: A and B acknowledge writes, A goes down, and B returns
//     without them. B and C must wait for A.
//   - membership_change, leadership_transfer: With the governors' approval, a replica is revoked, removed, wiped and
//     added again, sometimes across a power loss. Each voter leads in turn.
//   - non_voter_failure: The non-voting replica loses power, loses its disk or is isolated.
//
// The other groups are, in this order: the environment, the agents, the agents' sources, the rollup, the bridge and
// governance.
//
//   - delay, clock_jump: Up to 40 ms each way per link between voters. Wall clocks up to a day off.
//   - proposer_crash, prover_crash, prover_data_loss: SIGKILL of the proposer, or of one or both provers, with or
//     without their data.
//   - executor_crash, executor_hang: SIGKILL or SIGSTOP.
//   - root_flood: The combined attack's roots and their branches. The executors are paused until all are stored,
//     because the first proof would end the flood.
//   - agents_disconnected, rollup_unreachable: No agent gets an answer from any replica, or from any rollup node.
//   - rollup_reorganization: Every rollup node shows the agents a safe fork, which it later abandons.
//   - rollup_lie: One node shows the agents wrong roots for the sealed inputs. The other groups wait meanwhile.
//   - rollup_slow, rollup_refusing, rollup_batch_limit, rollup_pruned: For longer than W, every rollup node is slow,
//     refuses rollup_getEpochs, limits batches, or lacks the state of older pending epochs.
//   - rollup_crash, rollup_lag, rollup_wiped, rollup_old_disk: One node is killed or paused, or restarts with an empty
//     directory or an earlier copy.
//   - rollup_promotion, sequencer_loss: The sequencer is cut off from its followers. arbiter rollup promote replaces it
//     while it still runs, or it loses its disk.
//   - rollup_restart: All nodes are killed. Every run ends its faults with this one, and then settles 3 s of epochs
//     without a fault.
//   - host_loss: A replica, the sequencer and one instance of each other service lose their processes and disks at
//     once. The other groups wait meanwhile.
//   - bridge_crash, bridge_wiped, bridge_old_disk, monitor_crash: One bridge or both restart with their own, an empty
//     or an earlier directory. The monitor restarts.
//   - bridge_pause: A guardian pauses and resumes releases.
//   - parameter_change: One change is cancelled. Another sets the window, the bond, the proposal limit and the
//     treasury.
//   - stolen_keys: A new vanguard and executor backs a wrong claim, and is revoked as compromised.
//
// The faults below run only with --slow-members, or if --faults names them. Each comes at once, rises for 3 s, or is on
// for half of every 1.2 s. A healthy member must then lead, and the log has the time until one did.
//
//   - high_latency, low_bandwidth, packet_loss: A minority's links to the other voters have a round trip of 1.2 s,
//     carry 16 KiB a second, or lose 20% of their transmissions.
//   - cpu_starvation, sync_latency, slow_applier: A minority runs for 10 of every 200 ms, takes 1 s for each sync, or
//     takes 100 ms to apply each entry.
//   - rollup_high_latency, rollup_packet_loss, rollup_cpu_starvation: The same for the sequencer.
//
// During a fault of the agents' sources, each new epoch gets one wrong claim and no other attacker. The first three of
// those faults disable every agent. They last longer than W if the deployment has vanguards and a fallback window of at
// least 20 s (40 s under the combined attack). Otherwise they last at most W / 4, because safety then assumes a prover.
//
// With --workers, one more group hits the workers. It changes no choice of the others, and no time limit. A further
// client then asks both executors for the receipts of each resolved epoch, which the checker compares with the rollup.
//
//   - worker_crash, worker_terminate, worker_pause: SIGKILL, SIGTERM or SIGSTOP of some or all workers.
//   - worker_lie, worker_hang: For longer than W, the only worker has more slots than the executors. It returns wrong
//     roots, or reports progress and finishes nothing.
//   - worker_new_ids: The same, but it returns under a new ID after at most 600 ms.
//   - worker_oversized: Reports with too many bytes, slots or tasks. The executor must end each such stream.
//   - worker_false_slots: Offers one executor after another 1,024 slots that ignore their orders, so the planner
//     changes.
//
// With --restores, or if --faults names one of its kinds, the voters write an archive, and one more group hits that.
//
//   - restore: All replicas are killed at once under load, and lose their disks. `arbiter restore` rebuilds them from
//     the archive and both bridges, as the runbook says. The other groups wait meanwhile.
//   - archive_outage: The archive's directory is unusable, often for longer than the log is retained.
//
// With --voter-hosts, the voters run on other machines, and the faults come from outside: see scripts/regions.sh.
//
// Disk and clock faults exist only in arbiter-bench, which hosts the replicas of a run itself. --arbiter therefore
// selects the program of the other services only.
//
// # Variants
//
// Repeating a few --faults for a long time finds rare defects best. With --vanguards none, the agents alone must
// prevent wrong roots. With a vanguard whose key nobody holds, the provers must prove every epoch valid.
//
// With --upgrade-from, the processes are upgraded in a random order, with a fault before
// each. The other faults follow once the rule version has risen. Such a deployment has one bridge and no non-voting
// replica.
//
// Every run samples the provers' metrics, which are not in the history. It fails if a prover that needs no validity
// proof has started more jobs than there were attackers, apart from the jobs that a fault wasted.
package chaos
