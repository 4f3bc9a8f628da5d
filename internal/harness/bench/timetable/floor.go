package timetable

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"arbiter/internal/fleet/cost"
)

const (
	// maxUnitCount bounds the work of computeShortestProof, which groups the blocks of a longer segment.
	maxUnitCount = 120
	// maxSearchSteps bounds the search for the smallest set of proofs.
	maxSearchSteps = 20_000
)

// Fleet is what the floor depends on besides the attack.
type Fleet struct {
	Model                       cost.Model
	SlotCount, BlocksPerSegment int
	// Shortfalls count only toward the floor of a dispute.
	Shortfalls []Shortfall
}

// Floor is the least delay that the cost model permits. It counts no transfer of data and no time of the arbiter.
type Floor struct {
	Delay time.Duration
	// CPUTime is the cost of the fewest unsplit proofs that suffice.
	CPUTime time.Duration
	// Basis says how Delay is counted.
	Basis string
}

// ComputeDisputeFloor returns the floor of an attack that starts lead before the deadline. Element e of faults holds,
// for each attacker of one epoch, the first wrong segments of its roots.
func (f Fleet) ComputeDisputeFloor(faults [][][]int, lead time.Duration) Floor {
	proofCount, qualifier := 0, "the fewest"
	for _, attackers := range faults {
		count, isExact := countConvictingProofs(attackers)
		proofCount += count
		if !isExact {
			qualifier = "the fewest known"
		}
	}
	if proofCount == 0 {
		return Floor{Basis: "no attacker needs a proof"}
	}
	cpuTime := time.Duration(proofCount) * f.Model.Total
	byWork, supply := f.computeWorkTime(cpuTime), fmt.Sprintf("%d slots", f.SlotCount)
	if missing := sumShortfalls(f.Shortfalls, byWork); missing > 0 {
		supply += fmt.Sprintf(", of which %.0f were absent on average", divideDurations(missing, byWork))
	}
	leafCount := (f.SlotCount + proofCount - 1) / proofCount
	bySchedule := f.computeShortestProof(leafCount, 0)
	return Floor{
		Delay: max(0, max(byWork, bySchedule)-lead), CPUTime: cpuTime,
		Basis: fmt.Sprintf("the larger of %s (%d x %s / %s, for %s proofs that convict all) and %s "+
			"(the shortest proof on %d of the slots), minus the attack's lead of %s", roundDuration(byWork), proofCount,
			f.Model.Total, supply, qualifier, roundDuration(bySchedule), leafCount, roundDuration(lead)),
	}
}

// computeWorkTime returns the time after which the slots that were present cover cpuTime.
func (f Fleet) computeWorkTime(cpuTime time.Duration) time.Duration {
	slotCount := time.Duration(f.SlotCount)
	longest := (cpuTime + sumShortfalls(f.Shortfalls, math.MaxInt64)) / slotCount
	return time.Duration(sort.Search(int(longest), func(elapsed int) bool {
		return slotCount*time.Duration(elapsed)-sumShortfalls(f.Shortfalls, time.Duration(elapsed)) >= cpuTime
	}))
}

// ComputeValidityFloor returns the floor, from the seal, of proving segmentCount segments while one block arrives in
// each blockInterval.
func (f Fleet) ComputeValidityFloor(segmentCount int, blockInterval time.Duration) Floor {
	cpuTime := time.Duration(segmentCount) * f.Model.Total
	productionTime := time.Duration(segmentCount*f.BlocksPerSegment) * blockInterval
	byWork := max(0, cpuTime/time.Duration(f.SlotCount)-productionTime)
	bySchedule := f.computeShortestProof(f.SlotCount, blockInterval)
	return Floor{
		Delay: max(byWork, bySchedule), CPUTime: cpuTime,
		Basis: fmt.Sprintf("the larger of %s (%d proofs x %s / %d slots, minus the production time) and %s (what "+
			"follows the last block in the shortest proof, with a block every %s)", roundDuration(byWork),
			segmentCount, f.Model.Total, f.SlotCount, roundDuration(bySchedule), roundDuration(blockInterval)),
	}
}

// ComputeBacklogFloor returns the floor of proving segmentCount segments whose blocks all exist.
func (f Fleet) ComputeBacklogFloor(segmentCount int) Floor {
	cpuTime := time.Duration(segmentCount) * f.Model.Total
	byWork := cpuTime / time.Duration(f.SlotCount)
	bySchedule := f.computeShortestProof((f.SlotCount+segmentCount-1)/segmentCount, 0)
	return Floor{
		Delay: max(byWork, bySchedule), CPUTime: cpuTime,
		Basis: fmt.Sprintf("the larger of %s (%d proofs x %s / %d slots) and %s (the shortest proof on its share of "+
			"the slots)", roundDuration(byWork), segmentCount, f.Model.Total, f.SlotCount, roundDuration(bySchedule)),
	}
}

// computeShortestProof returns the time from a segment's last block to the end of its wrap, for the best division into
// at most maxLeafCount leaves that each have a slot. The blocks arrive blockInterval apart.
func (f Fleet) computeShortestProof(maxLeafCount int, blockInterval time.Duration) time.Duration {
	unitCount := min(f.BlocksPerSegment, maxUnitCount)
	unitInterval := cost.Prorate(blockInterval, f.BlocksPerSegment, unitCount)
	unitExecution := cost.Prorate(f.Model.Execute(), 1, unitCount)
	// executedAt[n] is when the serial pass has finished n units, counted from the arrival of the last one.
	executedAt := make([]time.Duration, unitCount+1)
	executedAt[0] = -time.Duration(unitCount) * unitInterval
	for count := 1; count <= unitCount; count++ {
		executedAt[count] = max(executedAt[count-1], -time.Duration(unitCount-count)*unitInterval) + unitExecution
	}
	milliseconds := sort.Search(int(f.Model.Total.Milliseconds()), func(milliseconds int) bool {
		return f.canJoinBy(time.Duration(milliseconds)*time.Millisecond-f.Model.Wrap(), executedAt, maxLeafCount)
	})
	return time.Duration(milliseconds) * time.Millisecond
}

// canJoinBy reports whether some division into leaves has a tree of joins that ends by deadline. A leaf that has time
// for d joins can be at depth d, and by Kraft's inequality a tree exists only if the leaves' 2^-d sum to at most 1.
func (f Fleet) canJoinBy(deadline time.Duration, executedAt []time.Duration, maxLeafCount int) bool {
	unitCount := len(executedAt) - 1
	// sums[n] is the smallest such sum over the divisions of the first n units into the permitted number of leaves.
	sums := slices.Repeat([]float64{math.Inf(1)}, unitCount+1)
	sums[0] = 0
	for range min(maxLeafCount, unitCount) {
		for end := unitCount; end > 0; end-- {
			for start := range end {
				if slack := deadline - executedAt[end] - f.Model.Leaf(end-start, unitCount); slack >= 0 {
					depth := int(min(slack/max(1, f.Model.Join()), maxUnitCount))
					sums[end] = min(sums[end], sums[start]+math.Ldexp(1, -depth))
				}
			}
		}
	}
	return sums[unitCount] <= 1
}

// countConvictingProofs returns the size of the smallest set of segments that includes one of each attacker's. If the
// search takes too long, it returns the smallest size that it has found, and false.
func countConvictingProofs(attackers [][]int) (count int, isExact bool) {
	attackers = slices.Clone(attackers)
	for index, segments := range attackers {
		attackers[index] = slices.Compact(slices.Sorted(slices.Values(segments)))
	}
	slices.SortFunc(attackers, func(a, b []int) int { return len(a) - len(b) })
	search := coverSearch{bestCount: len(attackers)}
	search.coverAttackers(attackers, 0)
	return search.bestCount, search.stepCount <= maxSearchSteps
}

// coverSearch is a depth-first branch and bound, whose first descent is greedy.
type coverSearch struct{ bestCount, stepCount int }

// coverAttackers extends a set of usedCount segments, which convicts none of attackers. Each has sorted segments.
func (s *coverSearch) coverAttackers(attackers [][]int, usedCount int) {
	if len(attackers) == 0 {
		s.bestCount = usedCount
	}
	if usedCount+1 >= s.bestCount {
		return
	}
	convictionCounts := map[int]int{}
	for _, segments := range attackers {
		for _, segment := range segments {
			convictionCounts[segment]++
		}
	}
	candidates := slices.Clone(attackers[0])
	slices.SortStableFunc(candidates, func(a, b int) int { return convictionCounts[b] - convictionCounts[a] })
	for index, segment := range candidates {
		// The first candidate is free, so that the greedy descent always completes.
		s.stepCount += min(index, 1) * len(attackers)
		if usedCount+1 >= s.bestCount || s.stepCount > maxSearchSteps {
			return
		}
		s.coverAttackers(slices.DeleteFunc(slices.Clone(attackers), func(segments []int) bool {
			_, isConvicted := slices.BinarySearch(segments, segment)
			return isConvicted
		}), usedCount+1)
	}
}

func roundDuration(duration time.Duration) time.Duration { return duration.Round(time.Millisecond) }
