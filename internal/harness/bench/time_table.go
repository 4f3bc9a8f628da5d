package bench

import (
	"cmp"
	"context"
	"net"
	"slices"
	"time"

	"arbiter/internal/fleet/cost"
	"arbiter/internal/harness/bench/timetable"
	"arbiter/internal/ops/deployment"
)

// startCollector polls the executors and the rollup nodes until the run ends. For a deployment on other machines it
// uses the port of each metrics address at the instance's host.
func (r *runner) startCollector(ctx context.Context) {
	var sources []timetable.Source
	for _, process := range r.cluster.GetProcesses(deployment.Executor, deployment.Rollup) {
		_, port, _ := net.SplitHostPort(process.MetricsAddress)
		sources = append(sources, timetable.Source{
			Name: process.Name, Address: net.JoinHostPort(process.Host, port),
			IsOrigin: process.Service == deployment.Rollup,
		})
	}
	r.collector = timetable.NewCollector(sources)
	r.collector.PollSources(ctx)
	r.collectionTime = time.Now()
	r.collection.Go(r.collector.Run)
}

// reportTimeTable describes the round, unless it needed no proof or did not resolve.
func (r *round) reportTimeTable(ctx context.Context) {
	r.collection.Stop()
	hasAttackers := len(r.flood)+len(r.decoys)+len(r.moves) > 0
	if r.report.ResolvedEpochs < r.EpochCount || !hasAttackers && !r.ProvesValidity {
		return
	}
	r.collector.PollUntilIdle(ctx)
	input := timetable.Input{Histories: timetable.RemoveEarlierWorkers(r.collector.ListHistories(), r.collectionTime)}
	if r.SleepingWorkers {
		timetable.CountSleepAsCPUTime(input.Histories)
	}
	r.reportFleet(input.Histories)
	for _, claim := range r.claims {
		input.RootTimes = append(input.RootTimes, r.deliveries.getDelivery(claim.Epoch).bridgeTime)
	}
	fleet := timetable.Fleet{
		Model:            cost.Model{Total: r.ProofCost, Profile: r.ProofProfile},
		SlotCount:        timetable.CountSlots(input.Histories),
		BlocksPerSegment: int(r.cluster.Domain.BlocksPerSegment),
	}
	// Without a deadline, the round has ended before the claim was found pending.
	if r.ProvesValidity || r.deadline.IsZero() {
		input.ZeroTime, input.ZeroEvent = r.getSealTime(len(r.claims)-1), "the last seal"
		input.StartTime, input.PathStartTime = r.collectionTime, input.ZeroTime
		if r.hasLateProver() {
			input.StartTime = input.ZeroTime
		}
	} else {
		input.ZeroTime, input.ZeroEvent = r.deadline, "the first deadline"
		input.StartTime = r.getSealTime(0)
		if r.isPlainFlood() {
			input.StartTime = cmp.Or(r.floodTime, input.StartTime)
		}
		input.PathStartTime, input.WindowEndTime = input.StartTime, r.lastDeadline
	}
	lastRootTime := slices.MaxFunc(input.RootTimes, time.Time.Compare)
	fleet.Shortfalls = timetable.ListShortfalls(input.Histories, input.StartTime, lastRootTime)
	input.Floor = r.computeFloor(fleet, input.ZeroTime.Sub(input.StartTime))
	table := timetable.Build(input)
	r.report.TimeTable = table
	r.report.FloorMs = table.FloorMs
	r.report.ProofCPUSeconds = table.CPU.Total
	r.report.OriginBytes = timetable.CountOriginBytes(input.Histories)
	r.report.FleetSlots = fleet.SlotCount
	r.report.ExecutorSlots = timetable.CountSlots(slices.DeleteFunc(input.Histories, func(h timetable.History) bool {
		return h.IsWorker
	}))
	r.report.SchedulerCores, r.report.SchedulerPeakRSSBytes = table.Scheduler.Cores, table.Scheduler.PeakRSSBytes
}

// isPlainFlood reports whether all wrong roots are sent at one time, and only the provers convict them.
func (r *round) isPlainFlood() bool {
	return r.Entry != EntrySerial && r.Decoys == 0 && len(r.Strategy) == 0 && !r.UnbondedProof
}

// computeFloor returns the floor for proving that can start lead before the zero of the table.
func (r *round) computeFloor(fleet timetable.Fleet, lead time.Duration) timetable.Floor {
	switch {
	case fleet.SlotCount == 0:
		return timetable.Floor{Basis: "not computed, because no executor reports its slots"}
	case r.ProvesValidity && (r.Hosts > 1 || r.isRemote()):
		blockInterval := r.EpochInterval / time.Duration(r.cluster.Domain.BlocksPerEpoch)
		return fleet.ComputeValidityFloor(r.EpochCount*r.Segments, blockInterval)
	case r.ProvesValidity && r.hasLateProver() && r.Identities == 0:
		return fleet.ComputeBacklogFloor(r.EpochCount * r.Segments)
	case r.ProvesValidity || r.deadline.IsZero() || !r.isPlainFlood():
		return timetable.Floor{Basis: "not computed for this scenario"}
	}
	var faults [][][]int
	for _, attackers := range r.floodsByEpoch {
		var segments [][]int
		for _, attacker := range attackers {
			var accepted []int
			for _, proposal := range attacker.Proposals[:r.RootsPerIdentity] {
				if r.recorder.hasClaim(proposal.ClaimID) { // A root that came too late needs no proof.
					accepted = append(accepted, proposal.GetFaultSegment())
				}
			}
			if len(accepted) > 0 {
				segments = append(segments, accepted)
			}
		}
		faults = append(faults, segments)
	}
	return fleet.ComputeDisputeFloor(faults, lead)
}
