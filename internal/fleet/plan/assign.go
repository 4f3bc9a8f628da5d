package plan

import (
	"slices"
	"time"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/cost"
)

// assignSlots serves the groups in order. It requires that the jobs are sorted.
func (p *Planner) assignSlots() *round {
	r := p.newRound()
	if !r.hasSlotFor(p.jobs[0].Rank) {
		return r
	}
	classWork := map[fleet.Class]time.Duration{}
	for _, j := range p.jobs {
		classWork[j.Rank.Class] += p.getUnassignedWork(j)
	}
	for rest := p.jobs; len(rest) > 0 && r.hasSlotFor(rest[0].Rank); {
		group := getFirstGroup(rest)
		var groupWork time.Duration
		for _, j := range group {
			groupWork += p.getUnassignedWork(j)
		}
		class := group[0].Rank.Class
		if len(rest) == len(p.jobs) {
			r.serveGroup(group, groupWork)
		} else {
			r.serveGroup(group, classWork[class])
		}
		classWork[class] -= groupWork
		rest = rest[len(group):]
	}
	return r
}

func getFirstGroup(jobs []*Job) []*Job {
	end := slices.IndexFunc(jobs, func(j *Job) bool { return j.Rank.CompareGroups(jobs[0].Rank) != 0 })
	if end < 0 {
		return jobs
	}
	return jobs[:end]
}

// serveGroup starts the tasks that nothing can split first, then the leaves that are as long as the horizon, and then
// the shorter remainders, which fill the gaps.
func (r *round) serveGroup(group []*Job, work time.Duration) {
	for _, j := range group {
		r.startConfirmation(j)
		r.startJoins(j)
	}
	horizon := r.getHorizon(group[0], work)
	for _, j := range group {
		r.startLeaves(j, max(horizon, r.getSlack(j, 0)), false)
	}
	var waitingCount float64
	for _, j := range group {
		waitingCount += r.startLeaves(j, max(horizon, r.getSlack(j, 0)), true)
	}
	r.reservedCount += waitingCount
}

func (p *Planner) findActiveRun(j *Job, kind fleet.Kind) *run {
	for _, r := range p.listActiveRuns(j) {
		if r.Kind == kind {
			return r
		}
	}
	return nil
}

// getUnassignedSteps returns the steps with neither a part nor a task. Before the seal, it omits those without blocks.
func (p *Planner) getUnassignedSteps(j *Job) stepSet {
	steps := makeSteps(0, p.layout.CountSteps())
	if j.IsBeforeSeal {
		steps = makeSteps(0, max(0, len(j.trace)-1))
	}
	if j.isWrapped {
		return 0
	}
	for _, part := range j.parts {
		steps &^= p.getSteps(part.Range)
	}
	for _, r := range p.listActiveRuns(j) {
		if r.Kind == fleet.KindLeaf {
			steps &^= p.getSteps(r.Range)
		}
	}
	return steps
}

// isLeading reports whether j is the most urgent job of its proof.
func (*Planner) isLeading(j *Job) bool {
	return !slices.ContainsFunc(j.proof.jobs, func(other *Job) bool { return other.Rank.Compare(j.Rank) < 0 })
}

// getUnassignedWork counts the work of a proof once, for its most urgent job.
func (p *Planner) getUnassignedWork(j *Job) time.Duration {
	if !p.isLeading(j) {
		return 0
	}
	stepCount := p.getUnassignedSteps(j).count()
	work := p.getLeafCost(stepCount)
	if j.proof.executedEnd == 0 && p.findActiveRun(j, fleet.KindExecute) == nil {
		work += cost.Prorate(p.model.Execute(), stepCount, p.layout.CountSteps())
	}
	return work
}

func (r *round) startConfirmation(j *Job) {
	if r.needsExecution(j) && r.findActiveRun(j, fleet.KindConfirm) == nil {
		blocks := fleet.Range{End: r.layout.BlockCount}
		r.startTask(j, fleet.Task{TaskID: fleet.TaskID{Kind: fleet.KindConfirm, Range: blocks}})
	}
}

// startJoins combines adjacent parts as soon as they exist, and wraps the part that spans the segment.
func (r *round) startJoins(j *Job) {
	if len(j.parts) == 0 || j.isWrapped || r.findActiveRun(j, fleet.KindWrap) != nil {
		return
	}
	if whole := j.parts[0]; whole.CountBlocks() == r.layout.BlockCount {
		r.startTask(j, fleet.Task{
			TaskID: fleet.TaskID{Kind: fleet.KindWrap, Range: whole.Range}, Inputs: []fleet.Part{whole},
		})
		return
	}
	var joining stepSet
	for _, running := range r.listActiveRuns(j) {
		if running.Kind == fleet.KindJoin || running.Kind == fleet.KindLeaf {
			joining |= r.getSteps(running.Range)
		}
	}
	for index := range len(j.parts) - 1 {
		left, right := j.parts[index], j.parts[index+1]
		id := fleet.TaskID{Kind: fleet.KindJoin, Range: fleet.Range{Start: left.Start, End: right.End}}
		if left.End == right.Start && joining&r.getSteps(id.Range) == 0 {
			if !r.startTask(j, fleet.Task{TaskID: id, Inputs: []fleet.Part{left, right}}) {
				return
			}
			joining |= r.getSteps(id.Range)
		}
	}
}
