package plan

import (
	"slices"
	"time"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/cost"
)

// maxOrderCount ends a plan after the group that has reached it. Filling thousands of slots at once takes so long that
// each task of an urgent proof would wait for it.
const maxOrderCount = 512

// assignSlots serves the fallback, and then the groups in order. It requires that the jobs are sorted.
func (p *Planner) assignSlots() *round {
	r := p.newRound()
	if j := p.fallback.job; j != nil {
		for _, other := range getFirstGroup(p.jobs) { // Only local slots can run these, and no receipt comes without.
			r.startConfirmation(other)
		}
		r.serveGroup([]*Job{j}, func() time.Duration { return r.getHorizon(j, p.getUnassignedWork(j), scopeFallback) })
		r.servedJob, r.reservedCount, r.areExecutorsReserved = j, 0, p.findActiveRun(j, fleet.KindExecute) != nil
	}
	hasSpareSlots := false
	for rest := p.jobs; len(rest) > 0; {
		// The first group has a horizon of its own, and the later groups of a class share one.
		jobs, slots := getFirstClass(rest), scopeClass
		if len(rest) == len(p.jobs) {
			jobs, slots = getFirstGroup(rest), scopeGroup
		}
		rest = rest[len(jobs):]
		if jobs[0].Rank.Class != fleet.ClassRequired && !hasSpareSlots {
			r.reserveSpareSlots()
			hasSpareSlots = true
		}
		if !r.serveGroups(jobs, slots) {
			break
		}
		if slots == scopeGroup {
			r.firstReservedCount = r.reservedCount
		}
	}
	r.orderFetches()
	return r
}

// serveGroups returns false once no later job can get a slot in this plan.
func (r *round) serveGroups(jobs []*Job, slots scope) bool {
	var horizon time.Duration
	getHorizon := func() time.Duration {
		if horizon == 0 {
			var work time.Duration
			for _, j := range jobs {
				work += r.getUnassignedWork(j)
			}
			horizon = max(1, min(r.getHorizon(jobs[0], work, slots), r.getMaxLeafTime()))
		}
		return horizon
	}
	for rest := jobs; len(rest) > 0; {
		group := getFirstGroup(rest)
		if r.actions.IsIncomplete = len(r.actions.Orders)-r.earlierOrderCount >= maxOrderCount; r.actions.IsIncomplete {
			return false
		}
		if !r.hasSlotFor(group[0].Rank) {
			return false
		}
		r.serveGroup(group, getHorizon)
		rest = rest[len(group):]
	}
	return true
}

func getFirstGroup(jobs []*Job) []*Job {
	return getPrefix(jobs, func(j *Job) bool { return j.Rank.CompareGroups(jobs[0].Rank) == 0 })
}

func getFirstClass(jobs []*Job) []*Job {
	return getPrefix(jobs, func(j *Job) bool { return j.Rank.Class == jobs[0].Rank.Class })
}

func getPrefix[T any](items []T, isIncluded func(T) bool) []T {
	if end := slices.IndexFunc(items, func(item T) bool { return !isIncluded(item) }); end >= 0 {
		return items[:end]
	}
	return items
}

// serveGroup starts the tasks that nothing can split first, then the leaves that are as long as the horizon, and then
// the shorter remainders, which fill the gaps.
func (r *round) serveGroup(group []*Job, getHorizon func() time.Duration) {
	var unassigned []*Job
	for _, j := range group {
		if j == r.servedJob {
			continue
		}
		r.startConfirmation(j)
		r.startJoins(j)
		if r.getUnassignedSteps(j) != 0 {
			unassigned = append(unassigned, j)
		}
	}
	for _, j := range unassigned {
		r.startLeaves(j, max(getHorizon(), r.getSlack(j, 0)), false)
	}
	var waitingCount float64
	for _, j := range unassigned {
		waitingCount += r.startLeaves(j, max(getHorizon(), r.getSlack(j, 0)), true)
	}
	r.reservedCount += waitingCount
}

func (p *Planner) findActiveRun(j *Job, kind fleet.Kind) *run {
	for _, r := range j.proof.runs {
		if r.Kind == kind && p.isActive(j, r) {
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
	for _, r := range j.proof.runs {
		if r.Kind == fleet.KindLeaf && p.isActive(j, r) {
			steps &^= r.steps
		}
	}
	return steps
}

// getUnassignedWork counts the work of a proof once, for its most urgent job.
func (p *Planner) getUnassignedWork(j *Job) time.Duration {
	if j.proof.getLeadingJob() != j {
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
	for _, running := range j.proof.runs {
		if (running.Kind == fleet.KindJoin || running.Kind == fleet.KindLeaf) && r.isActive(j, running) {
			joining |= running.steps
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
