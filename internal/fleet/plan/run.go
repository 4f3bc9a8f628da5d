package plan

import (
	"slices"
	"time"

	"arbiter/internal/fleet"
)

// run is a task in a slot.
type run struct {
	fleet.Status
	worker *Worker
	proof  *proof
	steps  stepSet
	cost   time.Duration
	// orderNumber is that of the order that has started the task, or 0. reportNumber is that of the last report with
	// it.
	orderNumber, reportNumber uint64
	startTime, progressTime   time.Time
	// dataWait is the part of the time until the task had its data that does not count against it.
	dataWait time.Duration
	// faultCount is that of the job when it ordered the task.
	faultCount int
	pace
	// isStalled means that no job relies on the task. isLate makes that permanent.
	isStalled, isLate bool
	// isLost is set once the task has counted as lost, and isRemoved once it has left its slot.
	isLost, isRemoved bool
	hasResult         bool
	// isHandedOver means that another planner may need the task.
	isHandedOver bool
}

// updateRun applies a task's status, and reports whether that can change the plan.
func (p *Planner) updateRun(w *Worker, status fleet.Status) (needsPlan bool) {
	r := w.runsByID[status.TaskID]
	if r == nil {
		f := p.proofs[proofKey{status.Job.RemoveSeal(), status.IsFallback}]
		if f != nil && (len(f.runs) >= maxRunCount || f.excludesKeyless) && !w.IsExecutor() {
			return false
		}
		r, needsPlan = p.addRun(w, fleet.Status{TaskID: status.TaskID}), true
	}
	if status.Work > r.Work {
		r.progressTime = p.now
		for _, j := range r.proof.jobs {
			j.work += status.Work - r.Work
		}
	}
	needsPlan = needsPlan || status.ExecutedEnd != r.ExecutedEnd
	hasNewData := r.CPUTime == 0 && status.CPUTime > 0 && r.orderNumber > 0 && needsData(r.Kind)
	r.Status, r.reportNumber = status, w.reportCount
	if hasNewData {
		p.measureDataWait(r)
	}
	// Only the local worker is believed about who has ordered a task.
	r.IsOwn = r.orderNumber > 0 && (status.IsOwn || w != p.local)
	p.measureSpeed(r)
	return needsPlan || (!r.isLate && p.isLate(r))
}

func (p *Planner) addRun(w *Worker, status fleet.Status) *run {
	r := &run{
		Status: status, worker: w, proof: p.acquireProof(status.Job, status.IsFallback), pace: newPace(w.speed),
		steps: p.getSteps(status.Range), cost: p.getCost(status.TaskID), startTime: p.now, progressTime: p.now,
	}
	r.proof.involvesKeyless = r.proof.involvesKeyless || !w.IsExecutor()
	w.runs = append(w.runs, r)
	w.runsByID[r.TaskID] = r
	r.proof.runs = append(r.proof.runs, r)
	return r
}

func (p *Planner) removeRun(r *run) {
	r.isRemoved = true
	r.worker.runs = deleteRun(r.worker.runs, r)
	delete(r.worker.runsByID, r.TaskID)
	r.proof.runs = deleteRun(r.proof.runs, r)
	p.releaseProof(r.proof)
}

// deleteRun is ten times as fast as slices.DeleteFunc for a worker that replaces a thousand tasks in each report.
func deleteRun(runs []*run, r *run) []*run {
	index := slices.Index(runs, r)
	return slices.Delete(runs, index, index+1)
}

func (p *Planner) startRun(w *Worker, j *Job, task fleet.Task) {
	task.Job, task.IsFallback = j.Job, j.proof.key.isFallback
	task.Rank, task.QueueTime = j.Rank, p.now.Sub(j.proof.changeTime)
	task.IsProtected = w == p.local && p.reclaimsSlots(j)
	// A worker ignores the order while it runs the same task, whose result then serves as well.
	if held := w.runsByID[task.TaskID]; held != nil && held.IsCancellable {
		p.cancelRun(held)
	} else if held != nil {
		p.removeRun(held)
	}
	r := p.addRun(w, fleet.Status{TaskID: task.TaskID, Rank: task.Rank, IsOwn: true, IsCancellable: true})
	r.orderNumber, r.faultCount = p.sendOrder(w, fleet.Order{Start: &task}), j.faultCount
}

func (p *Planner) cancelRun(r *run) {
	r.worker.cancelNumbers[r.TaskID] = p.sendOrder(r.worker, fleet.Order{Cancel: new(r.TaskID)})
	p.removeRun(r)
}

// getSpentTime returns the CPU time that a task would lose by its cancellation.
func (p *Planner) getSpentTime(r *run) time.Duration {
	if r.CPUTime == 0 {
		return min(p.now.Sub(r.startTime), fleet.ReportInterval)
	}
	return r.CPUTime + scaleDuration(min(p.now.Sub(r.progressTime), fleet.ReportInterval), r.speed)
}

// getRemainingTime returns the time until a task ends at its present speed.
func (p *Planner) getRemainingTime(r *run) time.Duration {
	return scaleDuration(max(0, r.cost-p.getSpentTime(r)), 1/r.speed)
}

// reviewRuns marks the stalled tasks, and cancels this planner's tasks that no job can use. A stalled one has then lost
// against its copy. It also cancels a guest's download that a job of the deployment would wait for, because that
// yields to all others.
func (p *Planner) reviewRuns() {
	for _, w := range p.workers {
		for _, r := range slices.Backward(w.runs) {
			p.markStalledRun(r)
			isUseful := (r.isHandedOver && !r.isStalled && len(r.proof.jobs) == 0) ||
				slices.ContainsFunc(r.proof.jobs, func(j *Job) bool { return p.canUseRun(j, r) })
			isInBackground := r.Rank.Class == fleet.ClassGuest && r.CPUTime == 0
			if (r.IsOwn && !isUseful) || (r.IsCancellable && isInBackground && r.getRank().Class != fleet.ClassGuest) {
				if r.isStalled && !r.isLate && len(r.proof.jobs) > 0 {
					p.penalizeFailure(w, r.Rank)
				}
				p.cancelRun(r)
			}
		}
	}
}

// getRank returns the rank of the most urgent job that a task serves, or else the one that its planner has declared.
func (r *run) getRank() fleet.Rank {
	if len(r.proof.jobs) == 0 {
		return r.Rank
	}
	return r.proof.getLeadingJob().Rank
}
