package plan

import (
	"cmp"
	"math"
	"slices"
	"time"

	"arbiter/internal/fleet"
)

// round is one pass over the queue.
type round struct {
	*Planner
	// reservedCount is the number of free slots that earlier groups will use once their passes have advanced.
	reservedCount float64
	// victims holds the tasks that could be cancelled when the round began, the least urgent and newest first.
	victims []*run
}

func (p *Planner) newRound() *round {
	r := &round{Planner: p}
	for _, w := range p.workers {
		for _, running := range w.runs {
			if running.IsCancellable {
				r.victims = append(r.victims, running)
			}
		}
	}
	slices.SortStableFunc(r.victims, func(a, b *run) int {
		return cmp.Or(p.getRank(b).CompareGroups(p.getRank(a)), b.startTime.Compare(a.startTime))
	})
	return r
}

func (w *Worker) countFreeSlots() int { return max(0, w.slotCount-len(w.runs)) }

// countFreeSlots returns the slots of healthy workers that are neither in use nor reserved.
func (r *round) countFreeSlots() (count int) {
	for _, w := range r.workers {
		if r.isHealthy(w) {
			count += w.countFreeSlots()
		}
	}
	return count - int(r.reservedCount+0.5)
}

// hasSlotFor returns false if no job of a rank's group, or of a later one, can get a slot. That spares a saturated
// fleet the pass over its queue.
func (r *round) hasSlotFor(rank fleet.Rank) bool {
	return slices.ContainsFunc(r.workers, func(w *Worker) bool { return w.countFreeSlots() > 0 }) ||
		(len(r.victims) > 0 && r.getRank(r.victims[0]).CompareGroups(rank) > 0) ||
		slices.ContainsFunc(r.local.runs, func(held *run) bool { return !held.IsOwn })
}

// canServe reports whether a worker may get a task of a job. The local worker also serves during its penalty, but only
// as the last resort, so that a job never depends on other processes.
func (r *round) canServe(w *Worker, j *Job, kind fleet.Kind) bool {
	if kind == fleet.KindConfirm {
		return w == r.local
	}
	hasStalled := slices.ContainsFunc(w.runs, func(held *run) bool {
		return held.proof == j.proof && held.isStalled && held.IsOwn
	})
	return !hasStalled && !r.hasFailedOn(j, w) && (r.isHealthy(w) || (w == r.local && len(r.listActiveRuns(j)) == 0))
}

// startTask gives a task a slot, and returns false if it can have none.
func (r *round) startTask(j *Job, task fleet.Task) bool {
	w := r.findFreeWorker(j, task.Kind)
	if w == nil {
		victim := r.findVictim(j, task.Kind)
		if victim == nil {
			return false
		}
		w = victim.worker
		r.victims = slices.DeleteFunc(r.victims, func(other *run) bool { return other == victim })
		victim.proof.overhead += r.getSpentTime(victim)
		r.cancelRun(victim)
	}
	r.startRun(w, j, task)
	if task.Kind == fleet.KindExecute || task.Kind == fleet.KindLeaf {
		j.dataWorker = w
	}
	return true
}

// findFreeWorker prefers a healthy worker, then for a leaf the one that last had the segment's data, and then the least
// loaded one.
func (r *round) findFreeWorker(j *Job, kind fleet.Kind) (best *Worker) {
	if r.reservedCount > 0 && r.countFreeSlots() <= 0 {
		return nil
	}
	getScore := func(w *Worker) int {
		switch {
		case !r.isHealthy(w):
			return 0
		case kind == fleet.KindLeaf && w == j.dataWorker:
			return math.MaxInt
		}
		return w.countFreeSlots()
	}
	for _, w := range r.workers {
		if w.countFreeSlots() > 0 && (best == nil || getScore(w) > getScore(best)) && r.canServe(w, j, kind) {
			best = w
		}
	}
	return best
}

func (r *round) findVictim(j *Job, kind fleet.Kind) *run {
	hasNoSlot := len(r.listActiveRuns(j)) == 0
	for _, victim := range r.victims {
		rank := r.getRank(victim)
		if rank.CompareGroups(j.Rank) <= 0 {
			break
		}
		if (r.canAffordLoss(victim) || (hasNoSlot && rank.Class > j.Rank.Class)) && r.canServe(victim.worker, j, kind) {
			return victim
		}
	}
	// A stolen executor can declare any rank, so the local slots serve this executor's own required jobs first.
	if hasNoSlot && j.Rank.Class == fleet.ClassRequired && r.canServe(r.local, j, kind) {
		for _, victim := range r.local.runs {
			if !victim.IsOwn && !slices.ContainsFunc(victim.proof.jobs, func(other *Job) bool {
				return slices.Contains(r.listActiveRuns(other), victim)
			}) {
				return victim
			}
		}
	}
	return nil
}

func (r *round) canAffordLoss(victim *run) bool {
	return r.getRank(victim).Class == fleet.ClassGuest || r.getSpentTime(victim) <= r.getBudget(victim.proof)
}

// getHorizon returns the time in which the slots that a job's group can get would finish work.
func (r *round) getHorizon(j *Job, work time.Duration) time.Duration {
	var freeTimes []time.Duration
	for _, w := range r.workers {
		if !r.isHealthy(w) {
			continue
		}
		freeTimes = append(freeTimes, make([]time.Duration, w.countFreeSlots())...)
		for _, running := range w.runs {
			switch {
			case running.IsCancellable && r.getRank(running).CompareGroups(j.Rank) > 0 && r.canAffordLoss(running):
				freeTimes = append(freeTimes, 0)
			case !running.isStalled:
				freeTimes = append(freeTimes, r.getRemainingTime(running))
			}
		}
	}
	slices.Sort(freeTimes)
	horizon := work
	for index, freeTime := range freeTimes {
		if index > 0 && freeTime >= horizon {
			break
		}
		work += freeTime
		horizon = work / time.Duration(index+1)
	}
	return horizon
}
