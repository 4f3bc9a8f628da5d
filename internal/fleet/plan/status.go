package plan

import (
	"slices"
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
	IsExecutor, IsLocal   bool
	// WaitingSlotCount counts the busy slots whose task lacks its data, or gets under half of a core.
	WaitingSlotCount int
}

// CountWorkers returns the number of an executor's connections.
func (p *Planner) CountWorkers(name string) (count int) {
	for _, w := range p.executors {
		if w.name == name {
			count++
		}
	}
	return count
}

// CountLocalSlots returns the slots of the local worker.
func (p *Planner) CountLocalSlots() int { return p.local.slotCount }

// IsLocalWorkerStarved reports whether the local slots lack CPU time for a task that any planner requires.
func (p *Planner) IsLocalWorkerStarved() bool {
	return p.local.speed < starvedSpeed &&
		slices.ContainsFunc(p.local.runs, func(r *run) bool { return r.getRank().Class == fleet.ClassRequired })
}

// CountSlots returns the slots of the workers that are not silent.
func (p *Planner) CountSlots() (count int) {
	for _, w := range p.workers {
		if w == p.local || !w.isSilent(p.now) {
			count += w.slotCount
		}
	}
	return count
}

// CountKeylessWorkers returns the number of workers that are no executors.
func (p *Planner) CountKeylessWorkers() int { return len(p.workers) - len(p.executors) }

// CountKeylessSlots returns the slots that those workers would have if w had slotCount.
func (p *Planner) CountKeylessSlots(w *Worker, slotCount int) int {
	if w.IsExecutor() {
		return p.keylessSlotCount
	}
	return p.keylessSlotCount - w.slotCount + slotCount
}

// ListKeylessWorkers describes the workers that are no executors.
func (p *Planner) ListKeylessWorkers() []WorkerStatus {
	return slices.DeleteFunc(p.ListWorkers(), func(status WorkerStatus) bool { return status.IsExecutor })
}

// ListWorkers describes all workers.
func (p *Planner) ListWorkers() (statuses []WorkerStatus) {
	for _, w := range p.workers {
		status := WorkerStatus{
			ID: w.name, Address: w.address, SlotCount: w.slotCount, BusySlotCount: len(w.runs), Speed: w.speed,
			IsSilent: w != p.local && w.isSilent(p.now), IsPenalized: p.now.Before(w.penaltyEndTime),
			IsExecutor: w.IsExecutor(), IsLocal: w == p.local,
		}
		for _, r := range w.runs {
			if r.CPUTime == 0 || 2*r.CPUTime < r.ElapsedTime {
				status.WaitingSlotCount++
			}
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// GetPendingWork returns the CPU time that the queued jobs still need, apart from their future joins.
func (p *Planner) GetPendingWork() (work time.Duration) {
	for _, j := range p.jobs {
		if j.isDetached || j.proof.getLeadingJob() != j {
			continue
		}
		work += p.getUnassignedWork(j)
		if p.findActiveRun(j, fleet.KindWrap) == nil {
			work += p.model.Wrap()
		}
		for _, r := range j.proof.runs {
			if p.isActive(j, r) {
				work += max(0, r.cost-p.getSpentTime(r))
			}
		}
	}
	return work
}
