package plan

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"arbiter/internal/fleet"
)

// messageDelay is roughly what a further task costs apart from its CPU time.
const messageDelay = 2 * time.Millisecond

// startLeaves assigns the blocks of a job that its pass has reached, and starts that pass. It returns the number of
// further slots that the job will use once the pass has advanced, or once it has its trace.
func (r *round) startLeaves(j *Job, horizon time.Duration, takesRemainders bool) (waitingCount float64) {
	unassigned := r.getUnassignedSteps(j)
	stepCost := max(1, r.getLeafCost(1))
	fullSize := int(min(max(1, (horizon+stepCost-1)/stepCost), time.Duration(r.layout.CountSteps())))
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
			blocks := r.getBlocks(start, start+size)
			if !r.hasExecuted(j, blocks.End) {
				// The pass frees its own slot for the last leaf.
				return max(0, float64(unassigned.count())/float64(max(size, fullSize))-1)
			}
			id := fleet.TaskID{Kind: fleet.KindLeaf, Range: blocks}
			if !r.startTask(j, fleet.Task{TaskID: id, Before: j.trace[start]}) {
				return 0
			}
			unassigned &^= makeSteps(start, start+size)
			start += size
			if start < gapEnd || r.isAtHead(j, start) {
				j.proof.overhead += r.model.Join()
			}
		}
	}
	return 0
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

// isAtHead reports whether step is the first one of an incomplete segment that has no blocks yet.
func (r *round) isAtHead(j *Job, step int) bool {
	return step == len(j.trace)-1 && step < r.layout.CountSteps()
}

// awaitsBlocks reports whether a leaf at the chain's head could still finish in time with one more step.
func (r *round) awaitsBlocks(j *Job, start, end int) bool {
	return r.isAtHead(j, end) && r.getLeafCost(end-start+1)+r.model.Join() <= r.getSlack(j, 1)
}

// hasExecuted reports whether the serial pass has reached a block index. If not, it makes sure that the pass runs.
func (r *round) hasExecuted(j *Job, blockIndex int) bool {
	if j.proof.executedEnd >= blockIndex {
		return true
	}
	if pass := r.findActiveRun(j, fleet.KindExecute); pass != nil {
		return pass.ExecutedEnd >= blockIndex
	}
	blocks := fleet.Range{Start: j.proof.executedEnd, End: r.layout.GetBlockIndex(len(j.trace) - 1)}
	r.startTask(j, fleet.Task{TaskID: fleet.TaskID{Kind: fleet.KindExecute, Range: blocks}})
	return false
}

// cancelLongLeaves cancels the first group's longest leaves if the idle slots would redo them in much less time than
// they still need. That happens when the group loses jobs or the fleet gains slots. It reports whether it did.
func (p *Planner) cancelLongLeaves(r *round) bool {
	freeCount := r.countFreeSlots()
	var leaves []*run
	for _, j := range getFirstGroup(p.jobs) {
		if freeCount <= 0 || p.getUnassignedSteps(j) != 0 && !j.IsBeforeSeal {
			return false
		}
		for _, running := range p.listActiveRuns(j) {
			if running.Kind == fleet.KindLeaf && p.getRemainingTime(running) > 2*p.getSlack(j, 0) {
				leaves = append(leaves, running)
			}
		}
	}
	if len(leaves) == 0 {
		return false
	}
	longest := p.getRemainingTime(slices.MaxFunc(leaves, func(a, b *run) int {
		return cmp.Compare(p.getRemainingTime(a), p.getRemainingTime(b))
	}))
	leaves = slices.DeleteFunc(leaves, func(leaf *run) bool { return p.getRemainingTime(leaf) <= longest/2 })
	losses, counts := map[*proof]time.Duration{}, map[*proof]int{}
	for _, leaf := range leaves {
		losses[leaf.proof] += p.getSpentTime(leaf) + messageDelay
		counts[leaf.proof]++
	}
	for _, leaf := range leaves {
		cutCount := p.countCuts(p.getBudget(leaf.proof)-losses[leaf.proof]) / counts[leaf.proof]
		splitCount := min(1+freeCount/len(leaves), 1+cutCount, p.getSteps(leaf.Range).count())
		redoTime := p.getCost(leaf.TaskID)/time.Duration(splitCount) +
			time.Duration(bits.Len(uint(splitCount-1)))*(p.model.Join()+messageDelay)
		if !leaf.IsCancellable || splitCount == 1 || redoTime+fleet.ReportInterval > longest*3/4 {
			return false
		}
	}
	for _, leaf := range leaves {
		p.cancelRun(leaf)
	}
	for f, loss := range losses {
		f.overhead += loss
	}
	return true
}
