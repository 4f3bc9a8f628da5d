package plan

import (
	"cmp"
	"slices"
	"time"

	"arbiter/internal/fleet"
)

// One slot in slotsPerSpare, up to maxSpareCount, serves only required jobs. Behind a backlog of long optional leaves,
// a dispute would otherwise have to wait for them or discard them.
const (
	slotsPerSpare = 50
	maxSpareCount = 20
)

// round is one pass over the queue.
type round struct {
	*Planner
	// earlierOrderCount is the number of orders before the round. Workers can cause any number of those.
	earlierOrderCount int
	// free holds the healthy workers that had a free slot when the round began. freeCount follows their slots.
	free                 []*Worker
	freeCount, slotCount int
	// reservedCount is the number of free slots that earlier groups will use once their passes have advanced.
	reservedCount float64
	// firstReservedCount is the part of it that the first group must respect.
	firstReservedCount float64
	// servedJob is the fallback's job once it has had its turn. areExecutorsReserved keeps their free slots for its
	// leaves.
	servedJob            *Job
	areExecutorsReserved bool
	// lastRank is that of the least urgent task that can be cancelled.
	lastRank fleet.Rank
	// victims holds those tasks, the least urgent and newest first, and cheapVictims the ones within their proofs'
	// budgets. Most rounds need neither, so listVictims fills them.
	victims, cheapVictims []*run
	locality
}

// slot is where a task can run.
type slot struct {
	worker *Worker
	// victim is the task that occupies the slot, or nil.
	victim *run
}

func (p *Planner) newRound() *round {
	r := &round{Planner: p, earlierOrderCount: len(p.actions.Orders)}
	for _, w := range p.workers {
		for _, running := range w.runs {
			if running.IsCancellable && running.getRank().CompareGroups(r.lastRank) > 0 {
				r.lastRank = running.getRank()
			}
		}
		if !p.isHealthy(w) {
			continue
		}
		r.slotCount += w.countUsableSlots()
		if w.countFreeSlots() > 0 {
			r.free = append(r.free, w)
			r.freeCount += w.countFreeSlots()
			r.indexHoldings(w)
		}
	}
	return r
}

// countFreeSlots returns the slots of healthy workers that are neither in use nor reserved.
func (r *round) countFreeSlots() int { return r.freeCount - int(r.reservedCount+0.5) }

func (r *round) reserveSpareSlots() {
	r.reservedCount += float64(min(r.slotCount/slotsPerSpare, maxSpareCount))
}

// hasSlotFor returns false if no job of a rank's group, or of a later one, can get a slot. That spares a saturated
// fleet the pass over its queue.
func (r *round) hasSlotFor(rank fleet.Rank) bool {
	return r.countFreeSlots() > 0 || r.local.countFreeSlots() > 0 || r.lastRank.CompareGroups(rank) > 0 ||
		slices.ContainsFunc(r.local.runs, func(held *run) bool { return !held.IsOwn })
}

// request describes a task that needs a slot.
type request struct {
	job  *Job
	kind fleet.Kind
	// horizon is the time that a leaf may take.
	horizon time.Duration
}

// canServe reports whether a worker may get a task, apart from its data. The local worker also serves during its
// penalty, but only as the last resort, so that a job never depends on other processes.
func (r *round) canServe(w *Worker, task request) bool {
	j := task.job
	if task.kind == fleet.KindConfirm {
		return w == r.local
	}
	isTooSlow := r.isSlow(w, j.proof) &&
		(task.kind != fleet.KindLeaf || scaleDuration(task.horizon, w.speed) < r.getLeafCost(1))
	if !r.isAdmitted(j, w) || (r.areExecutorsReserved && w.IsExecutor()) {
		return false
	}
	if j == r.fallback.original && w.IsExecutor() && slices.ContainsFunc(w.runs, (*run).isAdopted) {
		return false // An equal task would replace that one.
	}
	for _, held := range j.proof.runs {
		if held.worker == w && held.isStalled && held.IsOwn {
			return false
		}
	}
	return (r.isHealthy(w) && !isTooSlow) || (w == r.local && !r.hasActiveRun(j))
}

// findSlot prefers a free slot to one whose task it would cancel. The result's worker is nil if there is neither.
func (r *round) findSlot(task request) slot {
	if w := r.findFreeWorker(task); w != nil {
		return slot{worker: w}
	}
	if victim := r.findVictim(task); victim != nil {
		return slot{worker: victim.worker, victim: victim}
	}
	r.recordShortage(task)
	return slot{}
}

// startTask gives a task a slot, and returns false if it can have none.
func (r *round) startTask(j *Job, task fleet.Task) bool {
	found := r.findSlot(request{job: j, kind: task.Kind})
	if found.worker != nil {
		r.occupySlot(found, j, task)
	}
	return found.worker != nil
}

func (r *round) occupySlot(found slot, j *Job, task fleet.Task) {
	w := found.worker
	freeCount := w.countFreeSlots()
	if found.victim != nil {
		// Beyond the budget, a loss to the fallback is a fault, so that its blocks can be split again.
		if j != r.fallback.job || r.canAffordLoss(found.victim) {
			found.victim.proof.overhead += r.getSpentTime(found.victim)
		}
		r.cancelRun(found.victim)
	}
	r.startRun(w, j, task)
	if r.isHealthy(w) {
		r.freeCount -= freeCount - w.countFreeSlots()
	}
	if needsData(task.Kind) {
		j.dataWorker = w
	}
}

// findFreeWorker prefers a worker with few segments, because one with all can serve any other job.
func (r *round) findFreeWorker(task request) (best *Worker) {
	if r.countFreeSlots() > 0 {
		best = r.findHolder(task)
		if best == nil {
			best = r.selectWorker(r.listOtherCandidates(task), task)
		}
	}
	if best == nil && (r.reservedCount == 0 || r.countFreeSlots() > 0) && r.local.countFreeSlots() > 0 &&
		r.canServe(r.local, task) && r.hasData(r.local, task) {
		return r.local
	}
	return best
}

// selectWorker prefers a faster worker, then for a leaf the one that last used the segment's data, then a proven one,
// and then the least loaded one.
func (r *round) selectWorker(candidates []*Worker, task request) (best *Worker) {
	bestScore := 0
	for _, w := range candidates {
		score := w.countFreeSlots()
		if score == 0 {
			continue
		}
		const unit = fleet.MaxSlotCount + 1
		score += getSpeedGrade(w) * 4 * unit
		if task.kind == fleet.KindLeaf && w == task.job.dataWorker {
			score += 2 * unit
		}
		if w.isProven {
			score += unit
		}
		if score > bestScore && r.canServe(w, task) && r.hasData(w, task) {
			best, bestScore = w, score
		}
	}
	return best
}

// getSpeedGrade returns 0 to 3. Workers with an equal grade count as equally fast.
func getSpeedGrade(w *Worker) int { return min(3, int(w.speed*4)) }

func (r *round) listVictims(includesExpensive bool) []*run {
	if r.victims == nil {
		for _, w := range r.workers {
			for _, running := range w.runs {
				if running.IsCancellable {
					r.victims = append(r.victims, running)
				}
			}
		}
		slices.SortFunc(r.victims, func(a, b *run) int {
			return cmp.Or(b.getRank().CompareGroups(a.getRank()), b.startTime.Compare(a.startTime))
		})
		r.cheapVictims = slices.DeleteFunc(slices.Clone(r.victims), func(victim *run) bool {
			return !r.canAffordLoss(victim)
		})
	}
	list := &r.cheapVictims
	if includesExpensive {
		list = &r.victims
	}
	for len(*list) > 0 && (*list)[0].isRemoved {
		*list = (*list)[1:]
	}
	return *list
}

func (r *round) findVictim(task request) *run {
	j := task.job
	isFallback, hasNoSlot := j == r.fallback.job, !r.hasActiveRun(j)
	if isFallback || r.lastRank.CompareGroups(j.Rank) > 0 {
		for _, victim := range r.listVictims(isFallback || (hasNoSlot && r.lastRank.Class > j.Rank.Class)) {
			rank := victim.getRank()
			order := rank.CompareGroups(j.Rank)
			if victim.isRemoved || (order == 0 && isFallback && !yieldsToFallback(victim)) {
				continue
			}
			if order < 0 || (order == 0 && !isFallback) {
				break
			}
			ignoresBudget := hasNoSlot && rank.Class > j.Rank.Class
			if isFallback { // It waits only for a later group's task that is about to end, as any other job would.
				ignoresBudget = hasNoSlot || order == 0 || r.getRemainingTime(victim) > r.model.Total/20
			}
			if (ignoresBudget || r.canAffordLoss(victim)) && r.canServe(victim.worker, task) &&
				r.hasData(victim.worker, task) {
				return victim
			}
		}
	}
	if (hasNoSlot && j.Rank.Class == fleet.ClassRequired) || r.reclaimsSlots(j) {
		return r.findForeignVictim(task)
	}
	return nil
}

// findForeignVictim lets the local slots serve this executor's own required jobs first, because a stolen executor can
// declare any rank.
func (r *round) findForeignVictim(task request) *run {
	if r.canServe(r.local, task) && r.hasData(r.local, task) {
		for _, victim := range r.local.runs {
			if r.isForeign(victim) {
				return victim
			}
		}
	}
	return nil
}

// canAffordLoss leaves a part of the budget for cuts. Without any, the cancelled blocks would return as one long leaf.
func (r *round) canAffordLoss(victim *run) bool {
	return victim.getRank().Class == fleet.ClassGuest ||
		r.getSpentTime(victim) <= r.getBudget(victim.proof)-r.model.Total*cutReservePercent/100
}
