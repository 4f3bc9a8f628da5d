package plan

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"arbiter/internal/fleet"
)

// shortenTail splits the long leaves of the fallback, of the first group, or else of its class. It reports whether it
// did.
func (r *round) shortenTail() bool {
	if j := r.fallback.job; j != nil && r.splitLongLeaves([]*Job{j}, true) {
		return true
	}
	reservedCount := r.reservedCount
	r.reservedCount = r.firstReservedCount
	if r.splitLongLeaves(getFirstGroup(r.jobs), true) {
		return true
	}
	r.reservedCount = reservedCount
	return r.countFreeSlots() > 0 && r.splitLongLeaves(getFirstClass(r.jobs), false)
}

// splitLongLeaves gives up the longest leaves of jobs if the idle slots would redo them in much less time than they
// still need. That happens when jobs are withdrawn, the fleet gains slots, or a worker is slow. The stragglers of the
// first group may also take the slots of later groups. It reports whether it did.
func (r *round) splitLongLeaves(jobs []*Job, isFirstGroup bool) bool {
	leaves, longest := r.listLongLeaves(jobs)
	if len(leaves) == 0 {
		return false
	}
	var victims []*run
	if isFirstGroup && !slices.ContainsFunc(leaves, func(leaf *run) bool { return !r.isStraggler(leaf) }) {
		victims = r.listVictims(false)
		victims = getPrefix(victims, func(victim *run) bool { return victim.getRank().CompareGroups(jobs[0].Rank) > 0 })
	}
	slotCount := max(0, r.countFreeSlots()) + len(victims)
	if len(leaves) > slotCount {
		return false
	}
	losses, counts := map[*proof]time.Duration{}, map[*proof]int{}
	for _, leaf := range leaves {
		losses[leaf.proof] += r.getLoss(leaf)
		counts[leaf.proof]++
	}
	for _, leaf := range leaves {
		cutCount := r.countCuts(r.getBudget(leaf.proof)-losses[leaf.proof]) / counts[leaf.proof]
		usableCount := r.countUsableSlots(leaf.proof.getLeadingJob(), victims)
		freeCount := min(slotCount/len(leaves), usableCount/counts[leaf.proof])
		splitCount := min(1+cutCount, leaf.steps.count(), freeCount+1)
		if r.isStraggler(leaf) {
			splitCount = min(splitCount, freeCount) // It keeps its slot.
		} else if !leaf.IsCancellable || splitCount == 1 {
			return false
		}
		if splitCount == 0 || r.getRedoTime(leaf, splitCount)+fleet.ReportInterval > longest*3/4 {
			return false
		}
	}
	for _, leaf := range leaves {
		if r.isStraggler(leaf) {
			r.markLate(leaf)
		} else {
			leaf.proof.overhead += r.getLoss(leaf)
			r.cancelRun(leaf)
		}
	}
	return true
}

// listLongLeaves returns the leaves that need over half as long as the longest. It returns none while a job lacks
// slots.
func (r *round) listLongLeaves(jobs []*Job) (leaves []*run, longest time.Duration) {
	for _, j := range jobs {
		if r.getUnassignedSteps(j) != 0 && !j.IsBeforeSeal {
			return nil, 0
		}
		for _, running := range j.proof.runs {
			if running.Kind == fleet.KindLeaf && j.proof.getLeadingJob() == j && r.isActive(j, running) &&
				r.getRemainingTime(running) > 2*r.getSlack(j, 0) {
				leaves = append(leaves, running)
			}
		}
	}
	if len(leaves) == 0 {
		return nil, 0
	}
	longest = r.getRemainingTime(slices.MaxFunc(leaves, func(a, b *run) int {
		return cmp.Compare(r.getRemainingTime(a), r.getRemainingTime(b))
	}))
	return slices.DeleteFunc(leaves, func(leaf *run) bool { return r.getRemainingTime(leaf) <= longest/2 }), longest
}

// isStraggler reports whether a task has been slower than planned for some time, by more than the speeds of healthy
// machines vary. It is copied and not cancelled, because it may recover.
func (r *round) isStraggler(leaf *run) bool {
	return leaf.hasLagged() && leaf.speed < r.getTypicalSpeed(leaf.proof)*fullSpeed
}

// getLoss returns what giving up a leaf takes from its proof's budget. A fault takes nothing, and neither does work
// that began before a bond made the proof required.
func (r *round) getLoss(leaf *run) time.Duration {
	if r.isStraggler(leaf) || (leaf.getRank().Class == fleet.ClassRequired && leaf.Rank.Class != fleet.ClassRequired) {
		return 0
	}
	return r.getSpentTime(leaf) + messageDelay
}

func (r *round) getRedoTime(leaf *run, splitCount int) time.Duration {
	joinTime := time.Duration(bits.Len(uint(splitCount-1))) * (r.model.Join() + messageDelay)
	return scaleDuration(leaf.cost/time.Duration(splitCount)+joinTime, 1/r.getTypicalSpeed(leaf.proof))
}

// countUsableSlots returns the free slots and those of victims that a job's leaves could get, up to the number of its
// steps.
func (r *round) countUsableSlots(j *Job, victims []*run) (count int) {
	task := request{job: j, kind: fleet.KindLeaf}
	for _, w := range r.free {
		if count < fleet.MaxStepCount && w.countFreeSlots() > 0 && r.canServe(w, task) && r.hasData(w, task) {
			count += w.countFreeSlots()
		}
	}
	for _, victim := range victims {
		if count < fleet.MaxStepCount && !victim.isRemoved && r.canServe(victim.worker, task) &&
			r.hasData(victim.worker, task) {
			count++
		}
	}
	return count
}
