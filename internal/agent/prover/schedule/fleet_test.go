package schedule_test

import (
	"time"

	"arbiter/internal/agent/prover/schedule"
	"arbiter/internal/fleet"
	"arbiter/internal/fleet/cost"
	"arbiter/internal/fleet/plan"
	"arbiter/internal/fleet/plan/plantest"
	"arbiter/protocol"
)

const stepCount = 60

// simulatedFleet performs the jobs of a simulation as package executor does.
type simulatedFleet struct {
	*plantest.Fleet
	jobs      map[*schedule.Job]*plan.Job
	callbacks map[*plan.Job]func()
	turn      uint64
}

func newSimulatedFleet(s *simulation) *simulatedFleet {
	layout := fleet.Layout{SegmentCount: s.segmentCount, BlockCount: stepCount, StepSize: 1}
	f := &simulatedFleet{
		Fleet: plantest.New(layout, cost.Model{Total: jobMs * time.Millisecond}, s.slotCount),
		jobs:  map[*schedule.Job]*plan.Job{}, callbacks: map[*plan.Job]func(){},
	}
	f.OnFinish = func(j *plan.Job) { f.callbacks[j]() }
	return f
}

func (f *simulatedFleet) getRank(urgency schedule.Urgency) fleet.Rank {
	f.turn++
	if urgency.IsOptional {
		return fleet.Rank{Class: fleet.ClassOptional, Epoch: urgency.DueEpoch, Turn: f.turn}
	}
	return fleet.Rank{Class: fleet.ClassRequired, Epoch: urgency.DueEpoch, Turn: f.turn}
}

func (f *simulatedFleet) startJob(job *schedule.Job, beneficiary protocol.Address, finish func()) {
	described := fleet.Job{
		Epoch: job.Epoch, Segment: job.Segment, InputsRoot: job.InputsRoot, PreRoot: job.PreRoot,
		Beneficiary: beneficiary,
	}
	f.jobs[job] = f.Submit(described, f.getRank(job.Urgency), stepCount)
	f.callbacks[f.jobs[job]] = finish
}

func (f *simulatedFleet) changeJobs(actions schedule.Actions) {
	for _, promotion := range actions.Promotions {
		f.jobs[promotion.Job].Rank = f.getRank(promotion.Urgency)
		f.Wake()
	}
	for _, job := range actions.CancelledJobs {
		f.RemoveJob(f.jobs[job])
		f.Wake()
	}
}

// getCPUProofs returns the CPU time of all tasks, finished or not, in units of one unsplit proof.
func (f *simulatedFleet) getCPUProofs() (total float64) {
	f.AdvanceTo(f.Now + jobMs*time.Millisecond)
	for _, spent := range f.CPUTimes {
		total += float64(spent) / float64(f.Model.Total)
	}
	return total
}
