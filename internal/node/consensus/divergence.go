package consensus

import (
	"fmt"
	"sync"
	"sync/atomic"

	"arbiter/internal/node/storage"
	"arbiter/protocol"
)

// hashHistoryLength is how many entries apart two replicas can be and still compare their states.
const hashHistoryLength = 4096

// hashHistory compares this replica's recent state hashes with those of its peers. The applier adds to it, and the
// goroutines that ping compare.
type hashHistory struct {
	// hasHashMismatch is set while a voter disagrees and no majority agrees.
	hasHashMismatch atomic.Bool

	mutex       sync.Mutex
	positions   [hashHistoryLength]storage.Position
	comparisons map[uint64]comparison
}

// comparison is the last result for one peer.
type comparison struct {
	isEqual bool
	index   uint64
}

func newHashHistory() *hashHistory { return &hashHistory{comparisons: map[uint64]comparison{}} }

func (h *hashHistory) add(position storage.Position) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.positions[position.Index%hashHistoryLength] = position
}

// find returns the zero position if the index is not recent.
func (h *hashHistory) find(index uint64) storage.Position {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if position := h.positions[index%hashHistoryLength]; position.Index == index {
		return position
	}
	return storage.Position{}
}

// compare records whether a peer had the same state, and returns errDiverged once a majority of voterIDs did not.
func (h *hashHistory) compare(peerID uint64, theirs storage.Position, selfID uint64, voterIDs []uint64) error {
	ours := h.find(theirs.Index)
	if ours.Index == 0 {
		return nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// Hashes are chained, so a mismatch keeps the index at which it was first seen, and a match covers all before it.
	if previous, isKnown := h.comparisons[peerID]; ours == theirs || !isKnown || previous.isEqual {
		h.comparisons[peerID] = comparison{isEqual: ours == theirs, index: ours.Index}
	}
	var mismatchIndex uint64
	var mismatchCount, matchCount int
	for _, id := range voterIDs {
		if last, isKnown := h.comparisons[id]; isKnown && !last.isEqual {
			mismatchCount++
			mismatchIndex = max(mismatchIndex, last.index)
		}
	}
	for _, id := range voterIDs {
		if last := h.comparisons[id]; id == selfID || (last.isEqual && last.index >= mismatchIndex) {
			matchCount++
		}
	}
	majority := protocol.Majority(len(voterIDs))
	h.hasHashMismatch.Store(mismatchCount > 0 && matchCount < majority)
	if mismatchCount >= majority {
		return fmt.Errorf("%w at entry %d", errDiverged, mismatchIndex)
	}
	return nil
}
