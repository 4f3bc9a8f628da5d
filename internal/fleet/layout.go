package fleet

import (
	"arbiter/internal/fleet/cost"
	"arbiter/protocol"
)

// MaxStepCount limits the leaves of a proof, and the roots that an executor reads for one.
const MaxStepCount = 64

// Layout divides a segment into steps of whole blocks. A leaf consists of whole steps.
type Layout struct {
	// SegmentCount is the length of an epoch, and BlockCount that of a segment.
	SegmentCount, BlockCount int
	// StepSize is the number of blocks in each step but the last, which may have fewer.
	StepSize int
}

// NewLayout returns the finest layout, or one with a single step if proofs cost nothing that a split could shorten.
func NewLayout(genesis *protocol.Genesis, model cost.Model) Layout {
	l := Layout{SegmentCount: genesis.SegmentCount(), BlockCount: int(genesis.BlocksPerSegment)}
	l.StepSize = (l.BlockCount + MaxStepCount - 1) / MaxStepCount
	if model.Total == 0 {
		l.StepSize = l.BlockCount
	}
	return l
}

// CountSteps returns the number of steps in a segment.
func (l Layout) CountSteps() int { return (l.BlockCount + l.StepSize - 1) / l.StepSize }

// GetBlockIndex returns the number of blocks in the first stepCount steps.
func (l Layout) GetBlockIndex(stepCount int) int { return min(stepCount*l.StepSize, l.BlockCount) }

// FindStep is the inverse of GetBlockIndex. It returns false for an index within a step or outside the segment.
func (l Layout) FindStep(blockIndex int) (stepCount int, isBoundary bool) {
	stepCount = (blockIndex + l.StepSize - 1) / l.StepSize
	return stepCount, blockIndex >= 0 && l.GetBlockIndex(stepCount) == blockIndex
}

// Boundary describes the chain after a block.
type Boundary struct {
	// Root is the block's output root.
	Root protocol.Hash
	// ParentHash is the field of the block's header that only the execution of all earlier blocks yields otherwise.
	// Root commits to it.
	ParentHash protocol.Hash
}

// Trace holds the boundary before a segment and the one after each of its steps, as far as the blocks exist.
type Trace []Boundary
