package plan

import (
	"cmp"
	"math"
	"slices"
	"time"

	"arbiter/internal/fleet"
)

// lossWindow is the time over which the rate of lost tasks is averaged.
const lossWindow = time.Minute

// scope selects the slots over which a horizon spreads its work.
type scope int

const (
	// scopeGroup includes the slots that a group can take from later ones.
	scopeGroup scope = iota
	// scopeClass counts the slots of later groups of the class as busy, because their work is to be finished too.
	scopeClass
	// scopeFallback has only the executors' slots, whatever it costs to take them.
	scopeFallback
)

// getHorizon returns the time in which the slots that a job's group can get would finish work.
func (r *round) getHorizon(j *Job, work time.Duration, slots scope) time.Duration {
	type capacity struct {
		freeTime time.Duration
		speed    float64
	}
	capacities := []capacity{{}}
	isFallback := slots == scopeFallback
	for _, w := range r.workers {
		if !r.isHealthy(w) || (isFallback && !w.IsExecutor()) {
			continue
		}
		speed := roundSpeed(w.speed)
		capacities[0].speed += speed * float64(w.countFreeSlots())
		for _, running := range w.runs {
			rank := running.getRank()
			isLater := rank.Class > j.Rank.Class || (slots != scopeClass && rank.CompareGroups(j.Rank) > 0) ||
				(isFallback && yieldsToFallback(running))
			switch {
			case running.IsCancellable && isLater && (isFallback || r.canAffordLoss(running)):
				capacities[0].speed += speed
			case !running.isStalled:
				capacities = append(capacities, capacity{r.getRemainingTime(running), speed})
			}
		}
	}
	slices.SortFunc(capacities, func(a, b capacity) int { return cmp.Compare(a.freeTime, b.freeTime) })
	horizon, totalWork, totalSpeed := work, float64(work), 0.0
	for _, added := range capacities {
		if totalSpeed > 0 && added.freeTime >= horizon {
			break
		}
		totalWork += float64(added.freeTime) * added.speed
		if totalSpeed += added.speed; totalSpeed > 0 {
			horizon = time.Duration(totalWork / totalSpeed)
		}
	}
	return horizon
}

// recordLoss counts a task that has vanished with its keyless worker.
func (p *Planner) recordLoss(r *run) {
	if !r.isLost && !r.worker.IsExecutor() && r.Kind == fleet.KindLeaf {
		p.lossCount++
	}
	r.isLost = true
}

func (p *Planner) decayLosses(elapsedTime time.Duration) {
	p.lossCount *= math.Exp(-float64(elapsedTime) / float64(lossWindow))
}

// getMaxLeafTime returns the length at which a leaf's join costs as much as its expected loss, which is Young's
// interval for checkpoints. Joins never take more than a tenth for that reason.
func (r *round) getMaxLeafTime() time.Duration {
	meanLifetime := float64(lossWindow) * float64(r.slotCount) / max(r.lossCount, 1e-3)
	interval := math.Sqrt(2 * float64(r.model.Join()) * meanLifetime)
	return max(10*r.model.Join(), time.Duration(min(interval, math.MaxInt64/4)))
}
