package plan

import (
	"time"

	"arbiter/internal/fleet"
)

// WorkerStatus describes a worker for an operator.
type WorkerStatus struct {
	ID, Address              string
	SlotCount, BusySlotCount int
	// Speed is the share of a core that its tasks have recently got.
	Speed float64
	// IsSilent means that its reports have stopped, and IsPenalized that its failures keep it from getting tasks.
	IsSilent, IsPenalized bool
}

// AddKeylessWorker is AddWorker for a machine that is no executor. Its id means nothing, because it can choose another.
func (p *Planner) AddKeylessWorker(id, address string) *Worker {
	w := p.AddWorker(id)
	w.address = address
	return w
}

// IsExecutor reports whether the worker has a certificate of its own.
func (w *Worker) IsExecutor() bool { return w.address == "" }

// CountKeylessWorkers returns the number of workers that are no executors.
func (p *Planner) CountKeylessWorkers() int { return len(p.ListKeylessWorkers()) }

// CountKeylessSlots returns the slots that those workers would have if w had slotCount.
func (p *Planner) CountKeylessSlots(w *Worker, slotCount int) (count int) {
	if w.IsExecutor() || slotCount <= w.slotCount {
		return 0
	}
	for _, other := range p.ListKeylessWorkers() {
		count += other.SlotCount
	}
	return count - w.slotCount + slotCount
}

// ListKeylessWorkers describes the workers that are no executors.
func (p *Planner) ListKeylessWorkers() (statuses []WorkerStatus) {
	for _, w := range p.workers {
		if !w.IsExecutor() {
			statuses = append(statuses, WorkerStatus{
				ID: w.name, Address: w.address, SlotCount: w.slotCount, BusySlotCount: len(w.runs), Speed: 1,
				IsSilent: w.isSilent(p.now), IsPenalized: p.now.Before(w.penaltyEndTime),
			})
		}
	}
	return statuses
}

// GetPendingWork returns the CPU time that the queued jobs still need, apart from their joins.
func (p *Planner) GetPendingWork() (work time.Duration) {
	for _, j := range p.jobs {
		if !p.isLeading(j) {
			continue
		}
		work += p.getUnassignedWork(j) + p.model.Wrap()
		for _, r := range p.listActiveRuns(j) {
			work += max(0, p.getCost(r.TaskID)-p.getSpentTime(r))
			if r.Kind == fleet.KindWrap {
				work -= p.model.Wrap()
			}
		}
	}
	return work
}
