package plan

import (
	"cmp"
	"slices"
	"time"

	"arbiter/internal/fleet"
)

const (
	// overheadPercent is the share of its cost that a proof may spend on joins and on tasks that the planner cancels.
	// A more urgent group can't take the last cutReservePercent.
	overheadPercent   = 35
	cutReservePercent = 5
	// maxRetainedResults is twice what the finest split yields. Only executors get the second half.
	maxRetainedResults = 4 * fleet.MaxStepCount
	// maxRunCount is the number of a proof's tasks from which the planner ignores those that keyless workers claim to
	// run for other planners. Many steps of a plan take time in proportion to that number.
	maxRunCount = 4 * fleet.MaxStepCount
)

type proofKey struct {
	job        fleet.Job
	isFallback bool
}

// proof is what the jobs with an equal fleet.Job.RemoveSeal share.
type proof struct {
	key  proofKey
	jobs []*Job
	runs []*run
	// results are the workers' unchecked claims. A later job checks them against its own trace.
	results []retainedResult
	// isKnown means that the proof has had a job, or the result of an executor.
	isKnown bool
	// involvesKeyless means that a keyless worker has had a task or a part of the proof. excludesKeyless means that
	// none has, and that none may.
	involvesKeyless, excludesKeyless bool
	// isCredited means that a job of the proof has advanced fallback.dueTime.
	isCredited bool
	// executedEnd is the block index that finished passes have reached.
	executedEnd int
	// overhead is the spent part of the budget. A fault resets it, so that the lost blocks can be split again.
	overhead time.Duration
	// changeTime is when the proof last got a job, a result or blocks.
	changeTime time.Time
}

type retainedResult struct {
	fleet.Result
	// isFromExecutor means that an executor has reported it, whoever else has.
	isFromExecutor bool
}

// acquireProof returns the proof of a job. Unless the caller adds a job or a run to it, it must call releaseProof.
func (p *Planner) acquireProof(job fleet.Job, isFallback bool) *proof {
	key := proofKey{job.RemoveSeal(), isFallback}
	if p.proofs[key] == nil {
		retained := cmp.Or(p.idleProofs.takeProof(key), p.unknownProofs.takeProof(key))
		if retained == nil {
			retained = &proof{key: key}
		}
		p.activeResultCount += len(retained.results)
		p.proofs[key] = retained
	}
	return p.proofs[key]
}

func (p *Planner) releaseProof(f *proof) {
	if len(f.jobs) > 0 || len(f.runs) > 0 {
		return
	}
	delete(p.proofs, f.key)
	f.excludesKeyless = false
	if len(f.results) == 0 && f.executedEnd == 0 {
		return
	}
	p.activeResultCount -= len(f.results)
	if f.isKnown {
		p.idleProofs.addProof(f, p.recall.recordDrop)
	} else {
		p.unknownProofs.addProof(f, p.recall.recordDrop)
	}
}

// getLeadingJob returns the most urgent job of a proof that has one.
func (f *proof) getLeadingJob() *Job {
	if len(f.jobs) == 1 {
		return f.jobs[0]
	}
	return slices.MinFunc(f.jobs, compareJobs)
}

func compareJobs(a, b *Job) int { return a.Rank.Compare(b.Rank) }

// retainResult keeps a result for later jobs, unless it is a duplicate or exceeds a limit.
func (p *Planner) retainResult(f *proof, w *Worker, result fleet.Result) {
	if !w.IsExecutor() {
		f.involvesKeyless = true
		if p.activeResultCount >= maxIdleResultCount || len(f.results) >= maxRetainedResults/2 {
			p.recall.recordDrop(f)
			return
		}
	}
	isEqual := func(other retainedResult) bool {
		return other.Kind == result.Kind && other.Range == result.Range &&
			other.Part.PreRoot == result.Part.PreRoot && other.Part.PostRoot == result.Part.PostRoot
	}
	switch index := slices.IndexFunc(f.results, isEqual); {
	case index >= 0:
		f.results[index].isFromExecutor = f.results[index].isFromExecutor || w.IsExecutor()
	case len(f.results) >= maxRetainedResults:
		p.recall.recordDrop(f)
	default:
		f.results = append(f.results, retainedResult{result, w.IsExecutor()})
		p.activeResultCount++
	}
}

// getBudget returns the CPU time that a proof may still spend beyond its cost. It can be negative.
func (p *Planner) getBudget(f *proof) time.Duration {
	return p.model.Total*overheadPercent/100 - f.overhead
}

// countCuts returns the number of further leaves that a budget pays for.
func (p *Planner) countCuts(budget time.Duration) int {
	return int(max(0, budget) / max(1, p.model.Join()))
}
