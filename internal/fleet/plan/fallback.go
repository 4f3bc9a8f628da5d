package plan

import (
	"cmp"
	"slices"
	"time"

	"arbiter/internal/fleet"
	"arbiter/protocol"
)

// fallback keeps the promise of one proof's time P for each bond, whatever the keyless workers do. The executors prove
// the oldest epoch's jobs one by one, and take no task or result of a worker for that. They serve other tasks first
// only with the time that finished jobs have saved. So N jobs take at most N x P whenever the executors alone can prove
// one in P, and no estimate of their speed is needed.
type fallback struct {
	// job is what the executors prove for original: that job itself, or a second proof that shares no task with the
	// workers. Both are nil while there is none.
	job, original *Job
	// dueTime is when the saved time ends. It is zero while there is no required job.
	dueTime time.Time
	// epoch is the oldest with a required job.
	epoch protocol.Uint64
	// hasCreditedJob is set once a job has advanced dueTime, from when on Job.LeadTime no longer counts.
	hasCreditedJob bool
}

// creditFinishedJob gives the oldest epoch P more. At most P is saved, because the bound of an epoch that is proposed
// later does not count this job's bond. A retained proof counts for nothing, because its bond may have counted before,
// and neither does a further job of the same proof.
func (p *Planner) creditFinishedJob(j *Job) {
	f := &p.fallback
	if f.dueTime.IsZero() || j.Rank.Class != fleet.ClassRequired || j.Rank.Epoch != f.epoch || !j.HasOwnWrap ||
		j.proof.isCredited {
		return
	}
	j.proof.isCredited = true
	f.dueTime, f.hasCreditedJob = p.now.Add(min(f.dueTime.Sub(p.now), 0)+p.model.Total), true
}

// updateDueTime follows the group that leads the queue. An older epoch inherits no saved time from a later one.
func (p *Planner) updateDueTime(group []*Job) {
	f, epoch := &p.fallback, group[0].Rank.Epoch
	if f.dueTime.IsZero() || epoch < f.epoch {
		f.dueTime, f.hasCreditedJob = p.now, false
	}
	f.epoch = epoch
	for _, j := range group {
		if startTime := p.now.Add(-j.LeadTime); !f.hasCreditedJob && startTime.Before(f.dueTime) {
			f.dueTime = startTime
		}
	}
}

// reviewFallback starts or ends the fallback's job. It requires that the jobs are sorted.
func (p *Planner) reviewFallback(elapsedTime time.Duration) {
	f := &p.fallback
	if len(p.jobs) == 0 || p.jobs[0].Rank.Class != fleet.ClassRequired {
		f.dueTime = time.Time{}
		p.endFallback()
		return
	}
	group := getFirstGroup(p.jobs)
	p.updateDueTime(group)
	if !slices.Contains(group, f.original) {
		p.endFallback()
		if p.now.Before(f.dueTime) {
			return
		}
		p.excludeKeylessWorkers(group)
		if f.original = p.selectOriginal(group); f.original == nil {
			return
		}
		if f.job = f.original; p.needsSecondProof(f.original) {
			p.startSecondProof()
		}
		f.job.proof.excludesKeyless = true
	}
	if f.job == f.original && p.keylessSlotCount > 0 && p.areExecutorsFailing() {
		p.startSecondProof()
	}
	if f.job == f.original {
		return
	}
	if !slices.Equal(f.job.trace, f.original.trace) {
		clear(f.job.waitTimes)
		p.replaceTrace(f.job, f.original.trace)
	}
	p.chargeWaitTime(f.job, elapsedTime)
}

// startSecondProof leaves the fallback's original job to the keyless workers.
func (p *Planner) startSecondProof() {
	f := &p.fallback
	f.job = p.newJob(f.original.Job, f.original.Rank, true)
	f.job.proof.excludesKeyless, f.original.proof.excludesKeyless = true, false
	p.adoptExecutorWork(f.job.proof, f.original.proof)
}

// areExecutorsFailing reports whether the executors are far slower than the workers, or have used up the time of their
// job. Honest workers must then be able to finish it.
func (p *Planner) areExecutorsFailing() bool {
	return p.executorSpeed < p.typicalSpeed/slowFactor || p.now.Sub(p.fallback.dueTime) > p.model.Total
}

// excludeKeylessWorkers leaves to the executors each proof of which they alone have all leaves, or that they have begun
// in a fleet without keyless workers. A worker could otherwise join it, and a second proof would repeat their work.
func (p *Planner) excludeKeylessWorkers(group []*Job) {
	for _, j := range group {
		f := j.proof
		hasBegunAlone := p.keylessSlotCount == 0 && len(f.runs) > 0 && !p.hasSecondProof(j)
		f.excludesKeyless = f.excludesKeyless || (!f.involvesKeyless && (hasBegunAlone || p.getUnassignedSteps(j) == 0))
	}
}

// hasSecondProof reports whether any planner has begun the second proof of a job.
func (p *Planner) hasSecondProof(j *Job) bool {
	key := proofKey{j.RemoveSeal(), true}
	return p.proofs[key] != nil || p.idleProofs.Contains(key)
}

// selectOriginal returns a job that keyless workers can delay, or nil. Even a worker that takes no task has that
// effect, because its free slots make the leaves shorter. It prefers a job whose second proof has begun, and then the
// one whose first proof repeats the least work.
func (p *Planner) selectOriginal(group []*Job) *Job {
	var candidates []*Job
	for _, j := range group {
		switch {
		case j.proof.excludesKeyless:
			if p.keylessSlotCount > 0 && p.getUnassignedSteps(j) != 0 {
				candidates = append(candidates, j)
			}
		case p.hasSecondProof(j):
			return j
		case j.proof.involvesKeyless || p.keylessSlotCount > 0:
			candidates = append(candidates, j)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	return slices.MaxFunc(candidates, func(a, b *Job) int {
		return cmp.Compare(p.getUnassignedSteps(a).count(), p.getUnassignedSteps(b).count())
	})
}

// needsSecondProof reports whether the keyless workers continue a job beside the executors. They don't begin one for
// which the executors have half of the slots that a proof can use, because that would double its cost for little gain.
func (p *Planner) needsSecondProof(j *Job) bool {
	if j.proof.excludesKeyless {
		return false
	}
	var totalSpeed float64
	for _, w := range p.executors {
		if p.isHealthy(w) && w.holdings.Contains(j.Job) {
			totalSpeed += roundSpeed(w.speed) * float64(w.slotCount)
		}
	}
	maxLeafCount := min(p.layout.CountSteps(), 1+p.countCuts(p.model.Total*overheadPercent/100))
	return j.proof.involvesKeyless || p.hasSecondProof(j) || 2*totalSpeed < float64(maxLeafCount)
}

// adoptExecutorWork gives a second proof the executors' results and running tasks of the first. Workers could otherwise
// make them begin again, by moving the job to another planner.
func (p *Planner) adoptExecutorWork(second, first *proof) {
	var ranges []fleet.Range
	results := slices.DeleteFunc(slices.Clone(first.results), func(r retainedResult) bool { return !r.isFromExecutor })
	for _, result := range results {
		ranges = append(ranges, result.Range)
	}
	runs := slices.DeleteFunc(slices.Clone(first.runs), func(r *run) bool {
		return !r.worker.IsExecutor() || r.isStalled || (r.Kind != fleet.KindLeaf && r.Kind != fleet.KindJoin)
	})
	for _, r := range runs {
		ranges = append(ranges, r.Range)
	}
	if !p.areWorthJoining(ranges) {
		return
	}
	second.executedEnd = max(second.executedEnd, first.executedEnd)
	for _, result := range results {
		p.retainResult(second, p.local, result.Result)
	}
	for _, r := range runs {
		first.runs, second.runs, r.proof = deleteRun(first.runs, r), append(second.runs, r), second
	}
}

// areWorthJoining reports whether parts for ranges save more than it costs to join them and the gaps between them.
// Workers decide which blocks they leave to the executors.
func (p *Planner) areWorthJoining(ranges []fleet.Range) bool {
	slices.SortFunc(ranges, func(a, b fleet.Range) int { return b.CountBlocks() - a.CountBlocks() })
	var steps stepSet
	joinCount := -1
	for _, blocks := range ranges {
		if added := p.getSteps(blocks); added&^steps != 0 {
			steps, joinCount = steps|added, joinCount+1
		}
	}
	for range (makeSteps(0, p.layout.CountSteps()) &^ steps).listGaps() {
		joinCount++
	}
	return p.getLeafCost(steps.count()) > time.Duration(joinCount)*p.model.Join()
}

// isAdopted reports whether a task of a first proof has been given to the second. Its result serves both.
func (r *run) isAdopted() bool { return r.proof.key.isFallback && !r.IsFallback }

// yieldsToFallback reports whether the fallback takes the slot of a task of its own group. A wrap or a confirmation
// ends a job whatever the workers do.
func yieldsToFallback(r *run) bool {
	return r.Kind != fleet.KindWrap && r.Kind != fleet.KindConfirm && !r.IsFallback && !r.proof.excludesKeyless
}

func (p *Planner) endFallback() {
	f := &p.fallback
	if f.job != f.original {
		p.detachJob(f.job)
		f.original.work += f.job.work
	} else if f.job != nil {
		f.job.proof.excludesKeyless = false
	}
	f.job, f.original = nil, nil
}
