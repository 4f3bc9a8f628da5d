package plan

import (
	"maps"
	"slices"
	"time"

	"arbiter/internal/fleet"
)

const (
	// stallTimeout is the time without progress after which a task is stalled, and a worker without a report silent.
	stallTimeout = time.Second
	// overdueFactor times its cost, plus stallTimeout, is the time after which a task is stalled despite its progress.
	overdueFactor = 3
	// A worker's penalty doubles between these bounds with each consecutive failure. A wrong result gets the longest.
	minPenalty = time.Second
	maxPenalty = time.Minute
)

// Worker is the planner's view of one worker: its last report, changed by the orders that it has yet to reflect.
type Worker struct {
	// name is the same for all connections of one machine.
	name string
	// address is empty for an executor.
	address    string
	slotCount  int
	runs       []*run
	reportTime time.Time
	orderCount uint64
	// cancelNumbers maps a cancelled task to the number of that order, until a report reflects it.
	cancelNumbers  map[fleet.TaskID]uint64
	penalty        time.Duration
	penaltyEndTime time.Time
}

// run is a task in a slot.
type run struct {
	fleet.Status
	worker *Worker
	proof  *proof
	// orderNumber is that of the order that has started the task, or 0.
	orderNumber             uint64
	startTime, progressTime time.Time
	isStalled               bool
}

// AddWorker returns a worker that has no slot until its first report.
func (p *Planner) AddWorker(name string) *Worker {
	w := &Worker{name: name, cancelNumbers: map[fleet.TaskID]uint64{}}
	p.workers = append(p.workers, w)
	return w
}

// RemoveWorker forgets a worker and its running tasks. Its results remain.
func (p *Planner) RemoveWorker(w *Worker) {
	for len(w.runs) > 0 {
		w.runs[0].proof.overhead = 0
		p.endRun(w.runs[0])
	}
	p.workers = slices.DeleteFunc(p.workers, func(other *Worker) bool { return other == w })
}

// CountWorkers returns the number of workers with a name.
func (p *Planner) CountWorkers(name string) (count int) {
	for _, w := range p.workers {
		if w.name == name {
			count++
		}
	}
	return count
}

// CountLocalSlots returns the slots of the local worker.
func (p *Planner) CountLocalSlots() int { return p.local.slotCount }

// CountSlots returns the slots of the workers that are not silent.
func (p *Planner) CountSlots() (count int) {
	for _, w := range p.workers {
		if w == p.local || !w.isSilent(p.now) {
			count += w.slotCount
		}
	}
	return count
}

func (w *Worker) isSilent(now time.Time) bool { return now.Sub(w.reportTime) >= stallTimeout }

func (w *Worker) isLiar(now time.Time) bool {
	return w.penalty == maxPenalty && now.Before(w.penaltyEndTime)
}

func (w *Worker) penalize(now time.Time, minimum time.Duration) {
	if !now.Before(w.penaltyEndTime) || minimum > w.penalty {
		w.penalty = min(max(2*w.penalty, minimum), maxPenalty)
		w.penaltyEndTime = now.Add(w.penalty)
	}
}

func (p *Planner) isHealthy(w *Worker) bool {
	return !w.isSilent(p.now) && !p.now.Before(w.penaltyEndTime)
}

// ObserveReport replaces the view of a worker.
func (p *Planner) ObserveReport(now time.Time, w *Worker, report fleet.Report) {
	p.now = now
	w.slotCount, w.reportTime = report.SlotCount, now
	maps.DeleteFunc(w.cancelNumbers, func(_ fleet.TaskID, number uint64) bool { return number <= report.OrderCount })
	ended := map[fleet.TaskID]*run{}
	for _, r := range w.runs {
		ended[r.TaskID] = r
	}
	for _, status := range report.Tasks {
		if _, isCancelled := w.cancelNumbers[status.TaskID]; !isCancelled {
			p.updateRun(w, ended[status.TaskID], status)
			delete(ended, status.TaskID)
		}
	}
	for _, result := range report.Results {
		p.observeResult(w, result)
	}
	for _, r := range slices.Clone(w.runs) {
		if ended[r.TaskID] == r && r.orderNumber <= report.OrderCount {
			p.endRun(r)
		}
	}
}

func (p *Planner) updateRun(w *Worker, r *run, status fleet.Status) {
	if r == nil {
		r = p.addRun(w, fleet.Status{TaskID: status.TaskID})
	}
	if status.Work > r.Work {
		r.progressTime = p.now
		for _, j := range r.proof.jobs {
			j.work += status.Work - r.Work
		}
	}
	r.Status = status
	// Only the local worker is believed about who has ordered a task.
	r.IsOwn = r.orderNumber > 0 && (status.IsOwn || w != p.local)
}

func (p *Planner) addRun(w *Worker, status fleet.Status) *run {
	r := &run{Status: status, worker: w, proof: p.acquireProof(status.Job), startTime: p.now, progressTime: p.now}
	w.runs = append(w.runs, r)
	r.proof.runs = append(r.proof.runs, r)
	return r
}

func (p *Planner) removeRun(r *run) {
	isRemoved := func(other *run) bool { return other == r }
	r.worker.runs = slices.DeleteFunc(r.worker.runs, isRemoved)
	r.proof.runs = slices.DeleteFunc(r.proof.runs, isRemoved)
	p.releaseProof(r.proof)
}

func (p *Planner) sendOrder(w *Worker, order fleet.Order) (number uint64) {
	p.actions.Orders = append(p.actions.Orders, Order{Worker: w, Order: order})
	w.orderCount++
	return w.orderCount
}

func (p *Planner) startRun(w *Worker, j *Job, task fleet.Task) {
	task.Job, task.Rank, task.QueueTime = j.Job, j.Rank, p.now.Sub(j.proof.changeTime)
	// A worker would ignore the order while it runs the same task for another planner.
	isCopy := func(held *run) bool { return held.TaskID == task.TaskID && !held.IsOwn && held.IsCancellable }
	if index := slices.IndexFunc(w.runs, isCopy); index >= 0 {
		p.cancelRun(w.runs[index])
	}
	r := p.addRun(w, fleet.Status{TaskID: task.TaskID, Rank: task.Rank, IsOwn: true, IsCancellable: true})
	r.orderNumber = p.sendOrder(w, fleet.Order{Start: &task})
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
	return r.CPUTime + min(p.now.Sub(r.progressTime), fleet.ReportInterval)
}

func (p *Planner) getRemainingTime(r *run) time.Duration {
	return max(0, p.getCost(r.TaskID)-p.getSpentTime(r))
}

func (p *Planner) markStalledRuns() {
	for _, w := range p.workers {
		for _, r := range w.runs {
			isOverdue := p.now.Sub(r.startTime) >= stallTimeout+overdueFactor*p.getCost(r.TaskID)
			r.isStalled = r.Kind != fleet.KindConfirm && (isOverdue || p.now.Sub(r.progressTime) >= stallTimeout)
		}
	}
}

// cancelUselessRuns cancels this planner's tasks that no job can use. A stalled one has lost against its copy.
// It also cancels a guest's download that a job of the deployment would wait for, because that yields to all others.
func (p *Planner) cancelUselessRuns() {
	for _, w := range p.workers {
		for _, r := range slices.Clone(w.runs) {
			isUseful := slices.ContainsFunc(r.proof.jobs, func(j *Job) bool { return p.canUseRun(j, r) })
			isInBackground := r.Rank.Class == fleet.ClassGuest && r.CPUTime == 0
			if (r.IsOwn && !isUseful) ||
				(r.IsCancellable && isInBackground && p.getRank(r).Class != fleet.ClassGuest) {
				if r.isStalled && len(r.proof.jobs) > 0 {
					p.penalizeFailure(w, r.Rank)
				}
				p.cancelRun(r)
			}
		}
	}
}

// getRank returns the rank of the most urgent job that a task serves, or else the one that its planner has declared.
func (*Planner) getRank(r *run) fleet.Rank {
	if len(r.proof.jobs) == 0 {
		return r.Rank
	}
	return slices.MinFunc(r.proof.jobs, func(a, b *Job) int { return a.Rank.Compare(b.Rank) }).Rank
}
