package plan

import (
	"slices"

	"arbiter/internal/fleet"
)

// observeResult blames a worker only for a task that this planner has ordered. Another planner can order nonsense.
func (p *Planner) observeResult(w *Worker, result fleet.Result) {
	if result.IsFallback && !w.IsExecutor() {
		return
	}
	r := w.runsByID[result.TaskID]
	if r != nil {
		r.hasResult = true
	}
	if servesBothProofs(result, r) {
		shared := result
		shared.IsFallback = !result.IsFallback
		p.observeResult(w, shared)
	}
	f := p.acquireProof(result.Job, result.IsFallback)
	defer p.releaseProof(f)
	if f.excludesKeyless && !w.IsExecutor() {
		return
	}
	f.changeTime, f.isKnown = p.now, f.isKnown || w.IsExecutor()
	switch {
	case result.Err != nil || result.Kind == fleet.KindConfirm:
	case result.Kind == fleet.KindExecute:
		f.executedEnd = max(f.executedEnd, result.End)
	default:
		p.retainResult(f, w, result)
	}
	for _, j := range f.jobs {
		j.work++
		isOrdered := result.IsOwn && result.Job == j.Job
		switch {
		case result.Kind == fleet.KindConfirm:
			if isOrdered && w == p.local {
				p.observeExecution(j, result)
			}
		case result.Err != nil:
			if isOrdered {
				p.recordFailure(j, w, result.Err)
				p.penalizeFailure(w, j.Rank)
			}
		case result.Kind != fleet.KindExecute:
			isAccepted := p.observePart(w, j, result)
			if isOrdered {
				p.rateWorker(w, j, result.Kind, isAccepted)
			}
			if isAccepted && r != nil && r.Kind == fleet.KindLeaf {
				p.recordSuccess(j, r)
			}
		}
	}
}

// servesBothProofs reports whether a result is that of an adopted task, or finishes a second proof. r may be nil.
func servesBothProofs(result fleet.Result, r *run) bool {
	return (r != nil && r.isAdopted()) || (result.IsFallback && result.Kind == fleet.KindWrap && result.Err == nil)
}

// observePart reports whether the result of a leaf, a join or a wrap is correct, even if the job does not use it.
func (p *Planner) observePart(w *Worker, j *Job, result fleet.Result) bool {
	if w.IsExecutor() || !p.cutsExecutorRun(j, result.Range) {
		p.acceptResult(j, result)
	}
	return p.agreesWithTrace(j, result.Part)
}

// cutsExecutorRun reports whether a part for blocks would make an executor's task useless without replacing all of it.
// A keyless worker could do that again and again, each time just before the task ends.
func (p *Planner) cutsExecutorRun(j *Job, blocks fleet.Range) bool {
	return slices.ContainsFunc(j.proof.runs, func(r *run) bool {
		return r.worker.IsExecutor() && (r.Kind == fleet.KindLeaf || r.Kind == fleet.KindJoin) &&
			overlaps(r.Range, blocks) && !contains(r.Range, blocks) && !contains(blocks, r.Range) && p.isActive(j, r)
	})
}

func (p *Planner) observeExecution(j *Job, result fleet.Result) {
	if result.Err != nil {
		j.Err = result.Err
		return
	}
	j.isExecuted, j.isConfirmed = true, true
	j.waitTimes, j.faultCount = nil, 0
	p.replaceTrace(j, result.Trace)
}

func (p *Planner) rateWorker(w *Worker, j *Job, kind fleet.Kind, isAccepted bool) {
	switch {
	case isAccepted:
		j.HasOwnWrap = j.HasOwnWrap || kind == fleet.KindWrap
		if p.isHealthy(w) {
			w.penalty = 0
		}
	case len(j.trace) > 0:
		p.recordFailure(j, w, errContradiction)
		// Without a confirmed trace and a seal, an honest worker can differ.
		if j.isConfirmed && !j.IsBeforeSeal && w != p.local {
			w.penalize(p.now, maxPenalty)
		}
	}
}
