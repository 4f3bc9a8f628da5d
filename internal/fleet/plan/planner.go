package plan

import (
	"slices"
	"time"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/cost"
)

const (
	// maxInputInterval is exceeded only in a pause, because the local worker's reports are inputs.
	maxInputInterval = 2 * fleet.ReportInterval
)

// Planner is the state of one executor's queue. It is not safe for concurrent use.
type Planner struct {
	layout fleet.Layout
	model  cost.Model
	// now is the latest time that the caller has passed.
	now time.Time
	// planTime is that of the last Plan.
	planTime time.Time

	// local is the executor's own worker, and the first of workers and of executors.
	local              *Worker
	workers, executors []*Worker
	keylessSlotCount   int
	// typicalSpeed is the mean speed of the healthy slots, and executorSpeed the median of the executors' slots.
	typicalSpeed, executorSpeed float64
	// dataWait covers the tasks of all workers, and executorDataWait those of the executors.
	dataWait, executorDataWait meanWait
	// lossCount counts the leaves that have vanished with their keyless workers, and decays over lossWindow.
	lossCount  float64
	fallback   fallback
	recall     recall
	contention contention
	// jobs holds the unfinished jobs by rank after each Plan. Until the next one, it also holds those that are removed.
	jobs []*Job
	// proofs holds those with a job or a running task, and activeResultCount counts their results.
	proofs            map[proofKey]*proof
	activeResultCount int
	// idleProofs holds the others that have a result. Those that only keyless workers know are in unknownProofs
	// instead, so that an invented one displaces no other.
	idleProofs, unknownProofs proofCache
	head                      chainHead
	actions                   Actions
}

// Actions is work for the caller.
type Actions struct {
	// Orders must reach each worker in this order.
	Orders []Order
	// FinishedJobs have left the queue.
	FinishedJobs []*Job
	// IsIncomplete asks for another call of Plan, even without a new input.
	IsIncomplete bool
}

// Order is a message for a worker.
type Order struct {
	Worker *Worker
	fleet.Order
}

// New returns a planner whose only worker is GetLocalWorker. That one has no slot until its first report.
func New(layout fleet.Layout, model cost.Model) *Planner {
	p := &Planner{
		layout: layout, model: model, typicalSpeed: 1, executorSpeed: 1,
		proofs: map[proofKey]*proof{}, idleProofs: newProofCache(), unknownProofs: newProofCache(),
	}
	p.local = p.AddWorker("local")
	return p
}

// GetLocalWorker returns the worker in the planner's own process, the only one whose traces count.
func (p *Planner) GetLocalWorker() *Worker { return p.local }

// Plan returns the actions that the inputs since the last call require. The caller also calls it at least once per
// fleet.ReportInterval.
func (p *Planner) Plan(now time.Time) Actions {
	p.advanceClock(now)
	elapsedTime := min(now.Sub(p.planTime), stallTimeout)
	p.planTime = now
	p.decayLosses(elapsedTime)
	p.reviewSpeeds()
	p.jobs = slices.DeleteFunc(p.jobs, func(j *Job) bool {
		if j.isDetached {
			return true
		}
		p.chargeWaitTime(j, elapsedTime)
		p.forgetFaults(j, elapsedTime)
		if !p.concludeJob(j) {
			return false
		}
		p.reviewPenalties(j)
		p.creditFinishedJob(j)
		p.detachJob(j)
		p.actions.FinishedJobs = append(p.actions.FinishedJobs, j)
		return true
	})
	if !slices.IsSortedFunc(p.jobs, compareJobs) {
		slices.SortStableFunc(p.jobs, compareJobs)
	}
	p.orderRecalls()
	p.reviewContention(elapsedTime)
	p.reviewFallback(elapsedTime)
	p.reviewRuns()
	if len(p.jobs) > 0 && p.assignSlots().shortenTail() {
		p.assignSlots()
	}
	actions := p.actions
	p.actions = Actions{}
	return actions
}

// advanceClock does not hold a pause of this process against the workers, whose reports it has yet to read. Otherwise
// the first plan after it would repeat every task.
func (p *Planner) advanceClock(now time.Time) {
	if pause := now.Sub(p.now); pause > maxInputInterval && !p.now.IsZero() {
		for _, w := range p.workers {
			w.reportTime = w.reportTime.Add(pause)
			for _, r := range w.runs {
				r.startTime, r.progressTime = r.startTime.Add(pause), r.progressTime.Add(pause)
			}
		}
	}
	p.now = now
}

// getCost returns the CPU time that the model charges for a task.
func (p *Planner) getCost(id fleet.TaskID) time.Duration {
	return id.GetCost(p.model, p.layout.BlockCount)
}

func (p *Planner) getLeafCost(stepCount int) time.Duration {
	return p.model.Leaf(stepCount, p.layout.CountSteps())
}
