package plan

import (
	"slices"
	"time"

	"arbiter/internal/fleet"
)

// maxLossCount is the number of a job's tasks that a worker may end without a usable result. Two planners that race
// for its slots cause a few.
const maxLossCount = 8

// getMaxWaitTime returns the time for which one job relies on one other worker, and on all other planners together.
// It is the time after which an unsplit proof is overdue. A stolen executor can invent tasks, restart them in honest
// slots, or reconnect, and none of that extends this time.
func (p *Planner) getMaxWaitTime() time.Duration { return stallTimeout + overdueFactor*p.model.Total }

func (p *Planner) isReliable(j *Job, r *run) bool {
	return !r.isStalled && !p.hasFailedOn(j, r.worker) && (r.IsOwn || j.foreignWaitTime < p.getMaxWaitTime()) &&
		(r.worker == p.local || !r.worker.isLiar(p.now))
}

// chargeWaitTime adds elapsedTime once for each party on whose tasks a job relies.
func (p *Planner) chargeWaitTime(j *Job, elapsedTime time.Duration) {
	var names []string
	hasForeignRun := false
	for _, r := range p.listActiveRuns(j) {
		hasForeignRun = hasForeignRun || !r.IsOwn
		if r.IsOwn && r.worker != p.local && !slices.Contains(names, r.worker.name) {
			names = append(names, r.worker.name)
			j.waitTimes[r.worker.name] += elapsedTime
		}
	}
	if hasForeignRun {
		j.foreignWaitTime += elapsedTime
	}
}

// endRun removes a task that its worker no longer runs. It is a loss for a job that has ordered it and still needs it.
func (p *Planner) endRun(r *run) {
	for _, j := range r.proof.jobs {
		if r.IsOwn && r.worker != p.local && r.Job == j.Job && p.canUseRun(j, r) {
			j.waitTimes[r.worker.name] += p.getMaxWaitTime()/maxLossCount + 1
		}
	}
	p.removeRun(r)
}

func (p *Planner) recordFailure(j *Job, w *Worker, err error) {
	j.waitTimes[w.name], j.lastErr, j.proof.overhead = p.getMaxWaitTime(), err, 0
}

// hasFailedOn reports whether a worker gets no more tasks of a job.
func (p *Planner) hasFailedOn(j *Job, w *Worker) bool {
	return j.waitTimes[w.name] >= p.getMaxWaitTime()
}

func (p *Planner) hasFailedEverywhere(j *Job) bool {
	return p.hasFailedOn(j, p.local) &&
		!slices.ContainsFunc(p.workers, func(w *Worker) bool { return p.isHealthy(w) && !p.hasFailedOn(j, w) })
}

// penalizeFailure spares a worker for a guest's task. A guest chooses its jobs, and its downloads yield to all others.
func (p *Planner) penalizeFailure(w *Worker, rank fleet.Rank) {
	if rank.Class != fleet.ClassGuest {
		w.penalize(p.now, minPenalty)
	}
}

// reviewPenalties follows the end of a job. If no worker could prove it, the job or the rollup nodes were at fault, and
// penalties would only keep slots from the next job.
func (p *Planner) reviewPenalties(j *Job) {
	if j.Err == nil || j.Rank.Class == fleet.ClassGuest {
		return
	}
	for _, w := range p.workers {
		w.penalty, w.penaltyEndTime = 0, time.Time{}
	}
}
