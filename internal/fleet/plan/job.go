package plan

import (
	"errors"
	"slices"
	"time"

	"arbiter/internal/fleet"
	"arbiter/protocol"
)

var errContradiction = errors.New("a worker's result contradicts the executor's own")

// Job is one fleet.Job in the queue.
type Job struct {
	fleet.Job
	// Rank may be changed at any time.
	Rank fleet.Rank
	// LeadTime is for how long the job had led the queues of other planners when it arrived. It too may be changed.
	LeadTime time.Duration
	// Err, PostRoot and HasOwnWrap are valid once the job has finished. HasOwnWrap is false if its proof was retained.
	Err        error
	PostRoot   protocol.Hash
	HasOwnWrap bool

	proof      *proof
	isDetached bool
	// trace is empty, or starts at PreRoot.
	trace fleet.Trace
	// isConfirmed means that a receipt may state the end of trace, and isExecuted that the local worker computed it.
	isConfirmed, isExecuted bool
	isExecutionRequested    bool
	// parts are disjoint, in block order, and agree with trace. isWrapped means that a wrap does too.
	parts     []fleet.Part
	isWrapped bool
	// waitTimes holds the time that the job has given to the tasks that it has ordered from each executor, by name, and
	// foreignWaitTime that for the tasks of other planners. Each is limited by getMaxWaitTime.
	waitTimes       map[string]time.Duration
	foreignWaitTime time.Duration
	// faultCount is the number of consecutive attempts of keyless workers that have failed.
	faultCount int
	// idleTime is for how long the job has had no task since faultCount last changed.
	idleTime time.Duration
	lastErr  error
	work     uint64
	// dataWorker has got the last task that needs the segment's data.
	dataWorker *Worker
}

// AddJob queues a job. It gets no task before SetTrace or RequestExecution.
func (p *Planner) AddJob(now time.Time, job fleet.Job, rank fleet.Rank) *Job {
	p.advanceClock(now)
	j := p.newJob(job, rank, false)
	p.jobs = append(p.jobs, j)
	return j
}

func (p *Planner) newJob(job fleet.Job, rank fleet.Rank, isFallback bool) *Job {
	j := &Job{Job: job, Rank: rank, proof: p.acquireProof(job, isFallback)}
	j.proof.jobs = append(j.proof.jobs, j)
	j.proof.changeTime, j.proof.isKnown = p.now, true
	return j
}

// RemoveJob gives up a job, unless it has finished. Its finished tasks are retained.
func (p *Planner) RemoveJob(j *Job) {
	if !j.isDetached {
		p.detachJob(j)
	}
}

// HandOverJob is RemoveJob for a job that another planner continues. Its running tasks are left to that one.
func (p *Planner) HandOverJob(j *Job) {
	runs := j.proof.runs
	if p.fallback.original == j {
		runs = slices.Concat(runs, p.fallback.job.proof.runs)
	}
	for _, r := range runs {
		r.isHandedOver = r.isHandedOver || r.Kind != fleet.KindConfirm
	}
	p.RemoveJob(j)
}

func (p *Planner) detachJob(j *Job) {
	j.isDetached = true
	j.proof.jobs = slices.DeleteFunc(j.proof.jobs, func(other *Job) bool { return other == j })
	p.releaseProof(j.proof)
}

// SetTrace reports the rollup nodes' trace of a job, which starts at its PreRoot. isConfirmed requires a complete
// trace, and means that the nodes' word suffices for a receipt.
func (p *Planner) SetTrace(now time.Time, j *Job, trace fleet.Trace, isConfirmed bool) {
	if j.isExecuted {
		return
	}
	p.advanceClock(now)
	p.replaceTrace(j, trace)
	j.isConfirmed = isConfirmed
	if j.Rank.Class == fleet.ClassBeforeSeal {
		p.observeHead(j)
	}
}

// RequestExecution lets the local worker compute the trace of a job, unless it is confirmed first.
func (*Planner) RequestExecution(j *Job) { j.isExecutionRequested = true }

func (p *Planner) replaceTrace(j *Job, trace fleet.Trace) {
	if len(j.trace) == 0 {
		p.recall.requestResults(j)
	}
	j.trace = trace
	j.proof.changeTime = p.now
	partCount := len(j.parts)
	j.parts = slices.DeleteFunc(j.parts, func(part fleet.Part) bool { return !p.agreesWithTrace(j, part) })
	if len(j.parts) < partCount {
		j.proof.overhead = 0
	}
	j.isWrapped = false
	for _, result := range j.proof.results {
		p.acceptResult(j, result.Result)
	}
}

func (p *Planner) agreesWithTrace(j *Job, part fleet.Part) bool {
	start, _ := p.layout.FindStep(part.Start)
	end, _ := p.layout.FindStep(part.End)
	return p.getSteps(part.Range) != 0 && end < len(j.trace) &&
		part.PreRoot == j.trace[start].Root && part.PostRoot == j.trace[end].Root
}

// acceptResult uses the result of a leaf, a join or a wrap, if it agrees with the trace.
func (p *Planner) acceptResult(j *Job, result fleet.Result) {
	switch part := result.Part; {
	case !p.agreesWithTrace(j, part):
	case result.Kind == fleet.KindWrap:
		j.isWrapped = j.isWrapped || part.CountBlocks() == p.layout.BlockCount
	case j.canUseRange(part.Range):
		j.parts = slices.DeleteFunc(j.parts, func(old fleet.Part) bool { return overlaps(old.Range, part.Range) })
		j.parts = append(j.parts, part)
		slices.SortFunc(j.parts, func(a, b fleet.Part) int { return a.Start - b.Start })
	}
}

func overlaps(a, b fleet.Range) bool { return a.Start < b.End && b.Start < a.End }

func contains(outer, inner fleet.Range) bool {
	return outer.Start <= inner.Start && inner.End <= outer.End
}

// canUseRange reports whether a proof of blocks would be new, and would contain each part that it overlaps.
func (j *Job) canUseRange(blocks fleet.Range) bool {
	return !slices.ContainsFunc(j.parts, func(part fleet.Part) bool {
		return part.Range == blocks || (overlaps(part.Range, blocks) && !contains(blocks, part.Range))
	})
}

// canUseRun reports whether the result of a running task would advance the job.
func (p *Planner) canUseRun(j *Job, r *run) bool {
	switch r.Kind {
	case fleet.KindConfirm:
		return r.worker == p.local && r.Job == j.Job && p.needsExecution(j)
	case fleet.KindExecute:
		return r.End > j.proof.executedEnd
	case fleet.KindWrap:
		return !j.isWrapped
	default:
		return r.steps != 0 && j.canUseRange(r.Range)
	}
}

// isActive reports whether the job relies on a task, and therefore assigns it to no other slot.
func (p *Planner) isActive(j *Job, r *run) bool {
	return (p.isReliable(j, r) || r.Kind == fleet.KindConfirm) && p.canUseRun(j, r)
}

func (p *Planner) hasActiveRun(j *Job) bool {
	return slices.ContainsFunc(j.proof.runs, func(r *run) bool { return p.isActive(j, r) })
}

func (p *Planner) needsExecution(j *Job) bool {
	return !j.isExecuted && !j.proof.key.isFallback &&
		((j.isExecutionRequested && !j.isConfirmed) || p.hasFailedEverywhere(j))
}

// concludeJob reports whether a job has finished, and sets its outcome.
func (p *Planner) concludeJob(j *Job) bool {
	switch {
	case j.isWrapped && j.isConfirmed:
		j.PostRoot, j.Err = j.trace[len(j.trace)-1].Root, nil
		return true
	case j.Err == nil && j.isExecuted && p.hasFailedEverywhere(j):
		j.Err = j.lastErr
	}
	return j.Err != nil
}

// Stage is what a job is doing.
type Stage int

// The stages.
const (
	StageQueued Stage = iota
	StageFetching
	StageProving
)

// GetProgress returns the stage of a job, and a counter that rises only when its tasks obtain data or use CPU time.
func (p *Planner) GetProgress(j *Job) (stage Stage, work uint64) {
	if len(j.trace) == 0 && !j.isExecutionRequested {
		return StageFetching, j.work
	}
	for _, r := range j.proof.runs {
		stage = max(stage, StageFetching)
		if r.CPUTime > 0 {
			stage = StageProving
		}
	}
	if f := p.fallback; f.original == j && f.job != j {
		secondStage, secondWork := p.GetProgress(f.job)
		return max(stage, secondStage), j.work + secondWork
	}
	return stage, j.work
}
