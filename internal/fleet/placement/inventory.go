package placement

import (
	"slices"

	"arbiter/protocol"
)

// maxStripeCount makes the ledgers of a full-size epoch 40% of its inputs. journal/data-placement.md has the choice.
const maxStripeCount = 8

// Layout is the shape of an epoch.
type Layout struct{ SegmentCount, BlocksPerSegment int }

// NewLayout returns the layout of a deployment.
func NewLayout(genesis *protocol.Genesis) Layout {
	return Layout{SegmentCount: genesis.SegmentCount(), BlocksPerSegment: int(genesis.BlocksPerSegment)}
}

func (l Layout) countStripes() int { return min(maxStripeCount, l.SegmentCount) }

// getStripe returns the segment indexes of a stripe.
func (l Layout) getStripe(stripe int) Range {
	return Range{stripe * l.SegmentCount / l.countStripes(), (stripe + 1) * l.SegmentCount / l.countStripes()}
}

// findStripe returns the stripe that contains a segment.
func (l Layout) findStripe(segment int) int {
	return ((segment+1)*l.countStripes() - 1) / l.SegmentCount
}

// Range is the indexes from Start up to, and excluding, End.
type Range struct{ Start, End int }

// Segment identifies a segment of the chain.
type Segment struct {
	Epoch protocol.Uint64
	Index int
}

// Object is the blocks of a segment, or the ledger before it.
type Object struct {
	Segment
	IsLedger bool
}

// Window is the unresolved part of the chain. The zero value is empty.
type Window struct {
	FirstEpoch protocol.Uint64
	// BlockCount is the number of blocks that exist, from the first one of FirstEpoch.
	BlockCount int
}

func (w Window) countEpochs(layout Layout) int {
	blocksPerEpoch := layout.SegmentCount * layout.BlocksPerSegment
	return (w.BlockCount + blocksPerEpoch - 1) / blocksPerEpoch
}

// countBlocksFrom returns the number of blocks from the start of a segment. It is negative if the block before that
// segment does not exist, or the segment's epoch is resolved.
func (w Window) countBlocksFrom(layout Layout, segment Segment) int {
	if segment.Epoch < w.FirstEpoch || segment.Epoch-w.FirstEpoch > protocol.Uint64(w.countEpochs(layout)) {
		return -1
	}
	return w.BlockCount - (int(segment.Epoch-w.FirstEpoch)*layout.SegmentCount+segment.Index)*layout.BlocksPerSegment
}

// CountBlocks returns how many blocks of a segment exist.
func (w Window) CountBlocks(layout Layout, segment Segment) int {
	return min(max(0, w.countBlocksFrom(layout, segment)), layout.BlocksPerSegment)
}

// Inventory is the content of a cache, by epoch.
type Inventory map[protocol.Uint64]EpochInventory

// EpochInventory is what a cache has of one epoch.
type EpochInventory struct {
	// Blocks holds maximal ranges of block indexes within the epoch, ascending. Each starts with a segment.
	Blocks []Range
	// Ledgers holds the ascending indexes of the segments before which a ledger is stored.
	Ledgers []int
}

// findBlocks returns the range that contains a block index, or an empty one at that index.
func (e EpochInventory) findBlocks(blockIndex int) Range {
	for _, blocks := range e.Blocks {
		if blocks.Start <= blockIndex && blockIndex < blocks.End {
			return blocks
		}
	}
	return Range{blockIndex, blockIndex}
}

// CountBlocks returns how many of a segment's first blocks the cache has.
func (e EpochInventory) CountBlocks(layout Layout, segment int) int {
	start := segment * layout.BlocksPerSegment
	return min(e.findBlocks(start).End-start, layout.BlocksPerSegment)
}

// FindLedger returns the index of the last segment whose stored ledger yields the one before segment by replay.
func (e EpochInventory) FindLedger(layout Layout, segment int) (stored int, isDerivable bool) {
	position, isStored := slices.BinarySearch(e.Ledgers, segment)
	if isStored || position == 0 {
		return segment, isStored
	}
	stored = e.Ledgers[position-1]
	return stored, e.findBlocks(stored*layout.BlocksPerSegment).End >= segment*layout.BlocksPerSegment
}

func (e EpochInventory) hasLedger(layout Layout, segment int) bool {
	_, isDerivable := e.FindLedger(layout, segment)
	return isDerivable
}

// IsReady reports whether a task on the segment would wait for at most a tenth of its blocks. That tolerance keeps a
// growing segment ready while its newest blocks are in transit.
func (i Inventory) IsReady(layout Layout, window Window, segment Segment) bool {
	held := i[segment.Epoch]
	missingCount := window.CountBlocks(layout, segment) - held.CountBlocks(layout, segment.Index)
	return held.hasLedger(layout, segment.Index) && missingCount <= layout.BlocksPerSegment/10
}
