package plan

import (
	"iter"
	"math/bits"

	"arbiter/internal/fleet"
)

// stepSet has one bit for each step of a segment.
type stepSet uint64

// makeSteps returns the steps from start up to, and excluding, end.
func makeSteps(start, end int) stepSet { return (1<<(end-start) - 1) << start }

func (s stepSet) count() int { return bits.OnesCount64(uint64(s)) }

// listGaps yields the start and the end of each maximal run of consecutive steps.
func (s stepSet) listGaps() iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		for rest := s; rest != 0; {
			start := bits.TrailingZeros64(uint64(rest))
			end := start + bits.TrailingZeros64(^uint64(rest>>start))
			if !yield(start, end) {
				return
			}
			rest &^= makeSteps(start, end)
		}
	}
}

// getSteps returns the empty set unless blocks consists of whole steps. Another planner's layout may differ.
func (p *Planner) getSteps(blocks fleet.Range) stepSet {
	start, isStartValid := p.layout.FindStep(blocks.Start)
	end, isEndValid := p.layout.FindStep(blocks.End)
	if !isStartValid || !isEndValid || start >= end {
		return 0
	}
	return makeSteps(start, end)
}

func (p *Planner) getBlocks(start, end int) fleet.Range {
	return fleet.Range{Start: p.layout.GetBlockIndex(start), End: p.layout.GetBlockIndex(end)}
}
