package plan

import (
	"time"

	"arbiter/internal/fleet"
)

// messageDelay is roughly what a further task costs apart from its CPU time.
const messageDelay = 2 * time.Millisecond

// minHalvedJoinCount is the cost, in joins, from which limitLeafSize halves a leaf.
const minHalvedJoinCount = 70

// startLeaves assigns the blocks of a job that its pass has reached, and starts that pass. It returns the number of
// further slots that the job will use once the pass has advanced, or once it has its trace.
func (r *round) startLeaves(j *Job, horizon time.Duration, takesRemainders bool) (waitingCount float64) {
	unassigned := r.getUnassignedSteps(j)
	fullSize := r.countSteps(horizon)
	if len(j.trace) == 0 {
		if j.isExecutionRequested || r.getUnassignedWork(j) == 0 {
			return 0
		}
		return float64(unassigned.count()) / float64(fullSize)
	}
	for start, gapEnd := range unassigned.listGaps() {
		for start < gapEnd {
			size := r.selectLeafSize(j, fullSize, gapEnd-start, unassigned.count(), horizon)
			isRemainder := size < fullSize && fullSize < r.layout.CountSteps()
			if (isRemainder && !takesRemainders) || r.awaitsBlocks(j, start, start+size) {
				break
			}
			if !r.hasExecuted(j, r.layout.GetBlockIndex(start+size), horizon) {
				// The pass frees its own slot for the last leaf.
				return max(0, float64(unassigned.count())/float64(max(size, fullSize))-1)
			}
			found := r.findSlot(request{job: j, kind: fleet.KindLeaf, horizon: horizon})
			if found.worker == nil {
				return 0
			}
			if speed := roundSpeed(found.worker.speed); speed < 1 {
				work := scaleDuration(horizon, speed)
				size = r.selectLeafSize(j, r.countSteps(work), gapEnd-start, unassigned.count(), work)
			}
			size = r.limitLeafSize(j, found.worker, size)
			id := fleet.TaskID{Kind: fleet.KindLeaf, Range: r.getBlocks(start, start+size)}
			r.occupySlot(found, j, fleet.Task{TaskID: id, Before: j.trace[start]})
			unassigned &^= makeSteps(start, start+size)
			start += size
			if start < gapEnd || r.isAtHead(j, start) {
				j.proof.overhead += r.model.Join()
			}
		}
	}
	return 0
}

// countSteps returns the steps of the shortest leaf that costs at least work, or else those of a segment.
func (r *round) countSteps(work time.Duration) int {
	stepCost := max(1, r.getLeafCost(1))
	return int(min(max(1, (work+stepCost-1)/stepCost), time.Duration(r.layout.CountSteps())))
}

// selectLeafSize returns the steps of the first leaf in a gap. It makes a cut only if that saves more time than its
// join takes, and spreads the cuts that the budget pays for over all unassigned steps.
func (r *round) selectLeafSize(j *Job, fullSize, gapSize, unassignedCount int, horizon time.Duration) int {
	if r.getLeafCost(gapSize) <= horizon+r.model.Join()+messageDelay {
		return gapSize
	}
	leafCount := 1 + r.countCuts(r.getBudget(j.proof))
	return min(gapSize, max(fullSize, (unassignedCount+leafCount-1)/leafCount))
}

// limitLeafSize halves a long leaf of a keyless worker, if the join is cheap. The first loss of many of them comes
// without a warning, and takes all their running leaves. With placed data the other half would wait for one of few
// holders, which costs more than the loss: see journal/thousand-slots.md.
func (r *round) limitLeafSize(j *Job, w *Worker, size int) int {
	isWorthJoin := r.getLeafCost(size) >= minHalvedJoinCount*r.model.Join() && r.countCuts(r.getBudget(j.proof)) > 0
	if w.IsExecutor() || w.holdings.IsPartial || !isWorthJoin {
		return size
	}
	return (size + 1) / 2
}

// isAtHead reports whether step is the first one of an incomplete segment that has no blocks yet.
func (r *round) isAtHead(j *Job, step int) bool {
	return step == len(j.trace)-1 && step < r.layout.CountSteps()
}

// awaitsBlocks reports whether a leaf at the chain's head could still finish in time with one more step.
func (r *round) awaitsBlocks(j *Job, start, end int) bool {
	return r.isAtHead(j, end) && r.getLeafCost(end-start+1)+r.model.Join() <= r.getSlack(j, 1)
}

// hasExecuted reports whether the serial pass has reached a block index. If not, it makes sure that the pass runs.
func (r *round) hasExecuted(j *Job, blockIndex int, horizon time.Duration) bool {
	if j.proof.executedEnd >= blockIndex {
		return true
	}
	if pass := r.findActiveRun(j, fleet.KindExecute); pass != nil {
		return pass.ExecutedEnd >= blockIndex
	}
	blocks := fleet.Range{Start: j.proof.executedEnd, End: r.layout.GetBlockIndex(len(j.trace) - 1)}
	if found := r.findSlot(request{job: j, kind: fleet.KindExecute, horizon: horizon}); found.worker != nil {
		id := fleet.TaskID{Kind: fleet.KindExecute, Range: blocks}
		r.occupySlot(found, j, fleet.Task{TaskID: id, AwaitedEnd: blockIndex})
	}
	return false
}
