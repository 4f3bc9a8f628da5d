package chaos

import (
	"fmt"
	"slices"
)

// fault injects a failure, heals it, and waits for the recovery.
type fault struct {
	kind   string
	inject func(*injector)
	// appliesTo, if set, limits the fault to some runs.
	appliesTo func(*Options) bool
	// isExclusive suspends the other schedules, whose processes the fault also affects.
	isExclusive bool
	// isOptional keeps the fault out of a run that has neither Options.HasSlowMembers nor its kind. Each seed then
	// draws the same faults as before this one existed.
	isOptional bool
}

// Only replicaFaults can cost the arbiter its majority.
var replicaFaults = []fault{
	{kind: "kill", inject: (*injector).killMinority},
	{kind: "terminate", inject: (*injector).terminateMinority},
	{kind: "pause", inject: (*injector).pauseMinority},
	{kind: "long_downtime", inject: (*injector).outlastRetention},
	{kind: "partition", inject: (*injector).partitionMinority},
	{kind: "one_way_partition", inject: (*injector).partitionOneWay},
	{kind: "partial_partition", inject: (*injector).partitionOnePair},
	{kind: "quorum_loss", inject: (*injector).loseQuorum},
	{kind: "power_loss", inject: (*injector).losePower},
	{kind: "overlapping_faults", inject: (*injector).overlapFaults},
	{kind: "wiped_disk", inject: (*injector).wipeMinority},
	{kind: "old_disk", inject: (*injector).restoreMinority},
	{kind: "damaged_disk", inject: (*injector).damageMinority},
	{kind: "full_disk", inject: (*injector).fillDisks},
	{kind: "stalled_disk", inject: (*injector).stallDisks},
	{kind: "slow_disk", inject: (*injector).slowDownDisks},
	{kind: "slow_disk_election", inject: (*injector).electWithSlowDisk},
	{kind: "metadata_change", inject: (*injector).changeMetadata},
	{kind: "wiped_after_acknowledging", inject: (*injector).wipeAfterAcknowledging},
	{kind: "restored_after_acknowledging", inject: (*injector).restoreAfterAcknowledging},
	{kind: "membership_change", inject: (*injector).replaceMember},
	{kind: "leadership_transfer", inject: (*injector).transferLeadership},
	{kind: "non_voter_failure", inject: (*injector).failNonVoter, appliesTo: (*Options).isNewDeployment},
	newSlowReplicaFault("high_latency", addLatency),
	newSlowReplicaFault("low_bandwidth", limitBandwidth),
	newSlowReplicaFault("packet_loss", losePackets),
	newSlowReplicaFault("cpu_starvation", starveCPU),
	newSlowReplicaFault("sync_latency", delaySyncs),
	newSlowReplicaFault("slow_applier", delayApplier),
}

var environmentFaults = []fault{
	{kind: "delay", inject: (*injector).delayLinks},
	{kind: "clock_jump", inject: (*injector).stepClocks},
}

var agentFaults = []fault{
	{kind: "proposer_crash", inject: (*injector).crashProposer},
	{kind: "prover_crash", inject: (*injector).crashProvers},
	{kind: "prover_data_loss", inject: (*injector).wipeProvers},
	{kind: "executor_crash", inject: (*injector).crashExecutor},
	{kind: "executor_hang", inject: (*injector).pauseExecutor},
	{kind: floodKind, inject: (*injector).floodRoots, appliesTo: func(o *Options) bool { return o.HasCombinedAttack }},
}

var sourceFaults = []fault{
	{kind: "agents_disconnected", inject: (*injector).disconnectAgents},
	{kind: "rollup_unreachable", inject: (*injector).refuseAllRollupCalls},
	{kind: "rollup_slow", inject: (*injector).slowDownRollupCalls},
	{kind: "rollup_refusing", inject: (*injector).refuseRollupMethod},
	{kind: "rollup_batch_limit", inject: (*injector).limitRollupBatches},
	{kind: "rollup_pruned", inject: (*injector).pruneRollupState},
	{kind: "rollup_reorganization", inject: (*injector).reorganizeRollup},
	// With a second faulty rollup node, the agents would have no majority.
	{kind: "rollup_lie", inject: (*injector).lieAboutRoots, appliesTo: (*Options).isNewDeployment, isExclusive: true},
}

var rollupFaults = []fault{
	{kind: "rollup_crash", inject: (*injector).crashRollup},
	{kind: "rollup_lag", inject: (*injector).pauseRollup},
	{kind: "rollup_wiped", inject: (*injector).wipeRollup},
	{kind: "rollup_old_disk", inject: (*injector).restoreRollup},
	{kind: "rollup_promotion", inject: (*injector).replaceIsolatedSequencer},
	{kind: "sequencer_loss", inject: (*injector).loseSequencer},
	{kind: "host_loss", inject: (*injector).loseHost, isExclusive: true},
	newSlowSequencerFault("rollup_high_latency", addLatency),
	newSlowSequencerFault("rollup_packet_loss", losePackets),
	newSlowSequencerFault("rollup_cpu_starvation", starveCPU),
}

var bridgeFaults = []fault{
	{kind: "bridge_crash", inject: (*injector).crashBridges},
	{kind: "bridge_wiped", inject: (*injector).wipeBridges},
	{kind: "bridge_old_disk", inject: (*injector).restoreBridges},
	{kind: "bridge_pause", inject: (*injector).pauseBridges},
	{kind: "monitor_crash", inject: (*injector).crashMonitor},
}

var governanceFaults = []fault{
	{kind: "parameter_change", inject: (*injector).changeParameters},
	{kind: "stolen_keys", inject: (*injector).revokeStolenKeys},
}

var workerFaults = []fault{
	{kind: "worker_crash", inject: (*injector).crashWorkers, appliesTo: (*Options).hasWorkers},
	{kind: "worker_terminate", inject: (*injector).terminateWorkers, appliesTo: (*Options).hasWorkers},
	{kind: "worker_pause", inject: (*injector).pauseWorkers, appliesTo: (*Options).hasWorkers},
	{kind: lieKind, inject: (*injector).runLyingWorker, appliesTo: (*Options).hasWorkers},
	{kind: "worker_hang", inject: (*injector).runHangingWorker, appliesTo: (*Options).hasWorkers},
	{kind: "worker_new_ids", inject: (*injector).renameFaultyWorkers, appliesTo: (*Options).hasWorkers},
	{kind: "worker_oversized", inject: (*injector).sendOversizedReports, appliesTo: (*Options).hasWorkers},
	{kind: "worker_false_slots", inject: (*injector).offerFalseSlots, appliesTo: (*Options).hasWorkers},
}

var archiveFaults = []fault{
	{kind: restoreKind, inject: (*injector).loseEveryDisk, appliesTo: (*Options).hasArchive, isExclusive: true},
	{kind: archiveOutageKind, inject: (*injector).failArchive, appliesTo: (*Options).hasArchive},
}

// A schedule's index selects its random numbers, so a new one goes last.
var allSchedules = [][]fault{
	replicaFaults, environmentFaults, agentFaults, sourceFaults, rollupFaults, bridgeFaults, governanceFaults,
	workerFaults, archiveFaults,
}

// ListFaultKinds returns the kinds that Options.FaultKinds can select.
func ListFaultKinds() []string { return listKinds(slices.Concat(allSchedules...)) }

func listKinds(faults []fault) (kinds []string) {
	for _, known := range faults {
		kinds = append(kinds, known.kind)
	}
	return kinds
}

// selectFaults keeps the faults that apply to options and have one of the kinds. No kinds stands for the default.
func selectFaults(faults []fault, options *Options, kinds ...string) []fault {
	return slices.DeleteFunc(slices.Clone(faults), func(candidate fault) bool {
		if candidate.appliesTo != nil && !candidate.appliesTo(options) ||
			slices.Contains(options.SkippedFaultKinds, candidate.kind) {
			return true
		}
		if len(kinds) == 0 {
			return candidate.isOptional && !options.HasSlowMembers
		}
		return !slices.Contains(kinds, candidate.kind) && candidate.kind != floodKind
	})
}

// selectSchedules returns the lists of faults that run concurrently. The faults of one list run one at a time.
func selectSchedules(options *Options) ([][]fault, error) {
	available := listKinds(selectFaults(slices.Concat(allSchedules...), options, ListFaultKinds()...))
	for _, kind := range options.FaultKinds {
		if !slices.Contains(available, kind) {
			return nil, fmt.Errorf("fault kind %q is unknown or does not apply to this run, expected one of %v",
				kind, available)
		}
	}
	for _, kind := range options.SkippedFaultKinds {
		if !slices.Contains(ListFaultKinds(), kind) {
			return nil, fmt.Errorf("skipped fault kind %q is unknown, expected one of %v", kind, ListFaultKinds())
		}
	}
	schedules := slices.Clone(allSchedules)
	for index, faults := range schedules {
		schedules[index] = selectFaults(faults, options, options.FaultKinds...)
	}
	return schedules, nil
}
