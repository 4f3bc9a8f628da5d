package plan

import (
	"slices"
	"time"

	"arbiter/internal/fleet"
)

const (
	// maxLossCount is the number of a job's tasks that an executor may end without a usable result. Two planners that
	// race for its slots cause a few.
	maxLossCount = 8
	// Once this many consecutive attempts of keyless workers have failed, a job uses only the proven ones, and then
	// none. A faulty one can return under a new ID, so the job counts and not the worker.
	maxUnprovenFaultCount = 2
	maxKeylessFaultCount  = 4
)

// getMaxWaitTime returns the time for which one job relies on one other executor, and on all other planners together.
// It is the time after which an unsplit proof is overdue. A stolen executor can invent tasks, restart them in honest
// slots, or reconnect, and none of that extends this time.
func (p *Planner) getMaxWaitTime() time.Duration { return stallTimeout + overdueFactor*p.model.Total }

// isAdmitted reports whether a job may get new tasks from a worker, as far as its own history says.
func (p *Planner) isAdmitted(j *Job, w *Worker) bool {
	switch {
	case w.IsExecutor():
		return j.waitTimes[w.name] < p.getMaxWaitTime()
	case j.proof.excludesKeyless:
		return false
	case w.isProven:
		return j.faultCount < maxKeylessFaultCount
	}
	return j.faultCount < maxUnprovenFaultCount
}

func (p *Planner) isReliable(j *Job, r *run) bool {
	w := r.worker
	if r.isStalled || (w != p.local && w.isLiar(p.now)) || (!r.IsOwn && j.foreignWaitTime >= p.getMaxWaitTime()) {
		return false
	}
	// A keyless worker's task that this planner has ordered lasts until it fails itself.
	return p.isAdmitted(j, w) || (r.IsOwn && !w.IsExecutor())
}

// chargeWaitTime adds elapsedTime once for each executor on whose tasks a job relies, and once for all other planners.
func (p *Planner) chargeWaitTime(j *Job, elapsedTime time.Duration) {
	var names []string
	hasForeignRun := false
	for _, r := range j.proof.runs {
		isPeer := r.worker.IsExecutor() && r.worker != p.local
		isCharged := !r.IsOwn || (isPeer && !slices.Contains(names, r.worker.name))
		switch {
		case !isCharged || !p.isActive(j, r):
		case r.IsOwn:
			names = append(names, r.worker.name)
			j.addWaitTime(r.worker, elapsedTime)
		default:
			hasForeignRun = true
		}
	}
	if hasForeignRun {
		j.foreignWaitTime += elapsedTime
	}
}

func (j *Job) addWaitTime(w *Worker, duration time.Duration) {
	if j.waitTimes == nil {
		j.waitTimes = map[string]time.Duration{}
	}
	j.waitTimes[w.name] += duration
}

// endRun removes a task that its worker no longer runs. It is a loss for a job that has ordered it and still needs it.
func (p *Planner) endRun(r *run) {
	switch {
	case !r.worker.IsExecutor():
		// With two planners, an honest worker also drops a task that the other has cancelled, which foreignWaitTime
		// limits, and refuses one for a slot that the other has just taken.
		hasLostRace := r.reportNumber == 0 && r.worker.isProven && len(r.worker.runs) > r.worker.slotCount
		if r.hasResult || (r.IsOwn && !hasLostRace) {
			p.recordFault(r)
		}
	case r.IsOwn && r.worker != p.local:
		for _, j := range r.proof.jobs {
			if r.Job == j.Job && p.canUseRun(j, r) {
				j.addWaitTime(r.worker, p.getMaxWaitTime()/maxLossCount+1)
			}
		}
	case r.IsOwn && !r.hasResult && r.Rank.Class != fleet.ClassGuest:
		p.addContention(p.now.Sub(r.startTime)) // Another planner has cancelled it, or has taken its slot first.
	}
	p.removeRun(r)
}

// recordFault counts the failed attempt of a keyless worker for each job that needs its task. Tasks that began at the
// same count raise it only once, so the loss of many workers at once is one fault.
func (p *Planner) recordFault(r *run) {
	for _, j := range r.proof.jobs {
		if !r.worker.IsExecutor() && len(j.trace) > 0 && p.canUseRun(j, r) {
			j.faultCount, j.idleTime, r.worker.isProven = max(j.faultCount, r.faultCount+1), 0, false
		}
	}
}

// forgetFaults gives the workers another attempt at a job that waits for other slots. After a fault of the whole fleet,
// a backlog would otherwise be left to the executors.
func (p *Planner) forgetFaults(j *Job, elapsedTime time.Duration) {
	if j.faultCount < maxUnprovenFaultCount || p.hasActiveRun(j) {
		return
	}
	if j.idleTime += elapsedTime; j.idleTime >= stallTimeout+p.model.Total/4 {
		j.faultCount, j.idleTime = j.faultCount-1, 0
	}
}

// recordSuccess follows a correct leaf. If a keyless worker has computed it as the job's latest attempt, that attempt
// has not failed.
func (*Planner) recordSuccess(j *Job, r *run) {
	r.worker.isProven = true
	if !r.worker.IsExecutor() && r.IsOwn && r.faultCount == j.faultCount {
		j.faultCount = max(0, j.faultCount-1)
	}
}

// recordFailure follows an error or a wrong result. The end of its task then counts against a keyless worker.
func (p *Planner) recordFailure(j *Job, w *Worker, err error) {
	j.lastErr, j.proof.overhead = err, 0
	if w.IsExecutor() {
		j.addWaitTime(w, p.getMaxWaitTime())
	}
}

func (p *Planner) hasFailedEverywhere(j *Job) bool {
	return !p.isAdmitted(j, p.local) &&
		!slices.ContainsFunc(p.workers, func(w *Worker) bool { return p.isHealthy(w) && p.isAdmitted(j, w) })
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
