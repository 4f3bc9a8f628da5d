package plan

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/cost"
	"arbiter/protocol"
)

const (
	// retainedProofCount holds two of the longest epochs, because a result from before the seal must last until then.
	retainedProofCount = 2 * protocol.MaxSegmentCount
	// maxIdleResultCount limits the results of those proofs together. An unsplit proof has two.
	maxIdleResultCount = 8 * retainedProofCount
)

// Planner is the state of one executor's queue. It is not safe for concurrent use.
type Planner struct {
	layout fleet.Layout
	model  cost.Model
	// now is the latest time that the caller has passed.
	now time.Time
	// planTime is that of the last Plan.
	planTime time.Time

	// local is the executor's own worker, and also the first of workers.
	local   *Worker
	workers []*Worker
	// jobs holds the unfinished jobs, by rank after each Plan.
	jobs []*Job
	// proofs holds those with a job or a running task, and idleProofs the others that have a result.
	proofs     map[fleet.Job]*proof
	idleProofs lru.BasicLRU[fleet.Job, *proof]
	// idleResultCount counts the results of idleProofs.
	idleResultCount int
	head            chainHead
	actions         Actions
}

// Actions is work for the caller.
type Actions struct {
	// Orders must reach each worker in this order.
	Orders []Order
	// FinishedJobs have left the queue.
	FinishedJobs []*Job
}

// Order is a message for a worker.
type Order struct {
	Worker *Worker
	fleet.Order
}

// New returns a planner whose only worker is GetLocalWorker. That one has no slot until its first report.
func New(layout fleet.Layout, model cost.Model) *Planner {
	p := &Planner{
		layout: layout, model: model,
		proofs: map[fleet.Job]*proof{}, idleProofs: lru.NewBasicLRU[fleet.Job, *proof](retainedProofCount),
	}
	p.local = p.AddWorker("local")
	return p
}

// GetLocalWorker returns the worker in the planner's own process, the only one whose traces count.
func (p *Planner) GetLocalWorker() *Worker { return p.local }

// Plan returns the actions that the inputs since the last call require. The caller also calls it at least once per
// fleet.ReportInterval.
func (p *Planner) Plan(now time.Time) Actions {
	p.now = now
	p.markStalledRuns()
	// A long pause of this process is not the workers' fault.
	elapsedTime := min(now.Sub(p.planTime), stallTimeout)
	p.planTime = now
	for _, j := range slices.Clone(p.jobs) {
		p.chargeWaitTime(j, elapsedTime)
		if p.concludeJob(j) {
			p.reviewPenalties(j)
			p.RemoveJob(j)
			p.actions.FinishedJobs = append(p.actions.FinishedJobs, j)
		}
	}
	p.cancelUselessRuns()
	slices.SortStableFunc(p.jobs, func(a, b *Job) int { return a.Rank.Compare(b.Rank) })
	if len(p.jobs) > 0 && p.cancelLongLeaves(p.assignSlots()) {
		p.assignSlots()
	}
	actions := p.actions
	p.actions = Actions{}
	return actions
}

// getCost returns the CPU time that the model charges for a task.
func (p *Planner) getCost(id fleet.TaskID) time.Duration {
	return id.GetCost(p.model, p.layout.BlockCount)
}

func (p *Planner) getLeafCost(stepCount int) time.Duration {
	return p.model.Leaf(stepCount, p.layout.CountSteps())
}
