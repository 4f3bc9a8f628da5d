package consensus

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"arbiter/internal/node/storage"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// hashHistoryLength is how many entries apart two replicas can be and still compare their states.
const hashHistoryLength = 4096

// hashHistory compares this replica's recent state hashes with those of its peers. The applier adds to it, and the
// goroutines that ping compare.
type hashHistory struct {
	// hasHashMismatch is set while a voter disagrees and no majority agrees.
	hasHashMismatch atomic.Bool
	// mismatchChanges signals a change of hasHashMismatch to the goroutine that saves it.
	mismatchChanges chan struct{}
	// wasConfirmed is set once isConfirmed has returned true.
	wasConfirmed atomic.Bool

	mutex       sync.Mutex
	positions   [hashHistoryLength]storage.Position
	comparisons map[uint64]comparison
}

// comparison is the last result for one peer.
type comparison struct {
	isEqual bool
	index   uint64
	// isPeerReady means that a majority had confirmed the peer's own state.
	isPeerReady bool
}

// newHashHistory takes the result of listMismatches from before a restart.
func newHashHistory(mismatches map[uint64]uint64) *hashHistory {
	h := &hashHistory{comparisons: map[uint64]comparison{}, mismatchChanges: make(chan struct{}, 1)}
	for peerID, index := range mismatches {
		h.comparisons[peerID] = comparison{index: index}
	}
	h.hasHashMismatch.Store(len(mismatches) > 0)
	return h
}

// listMismatches maps the ID of each peer that disagrees to the index of the mismatch, unless a majority has decided.
func (h *hashHistory) listMismatches() map[uint64]uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	mismatches := map[uint64]uint64{}
	for peerID, last := range h.comparisons {
		if !last.isEqual && h.hasHashMismatch.Load() {
			mismatches[peerID] = last.index
		}
	}
	return mismatches
}

// isConfirmed reports whether a majority of voterIDs, or one ready voter, has had the same state at minIndex or later.
func (h *hashHistory) isConfirmed(minIndex, selfID uint64, voterIDs []uint64) bool {
	if h.wasConfirmed.Load() {
		return true
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	matchCount, hasReadyMatch := h.countMatches(minIndex, selfID, voterIDs)
	if hasReadyMatch || matchCount >= protocol.Majority(len(voterIDs)) {
		h.wasConfirmed.Store(true)
	}
	return h.wasConfirmed.Load()
}

// WaitForConfirmation returns once a majority of the voters has had this member's state at index or later.
func (n *Incarnation) WaitForConfirmation(ctx context.Context, index uint64) error {
	return service.WaitUntil(ctx, contactPollInterval, func() error {
		if n.ctx.Err() != nil {
			return service.MarkPermanent(ErrIncarnationEnded)
		}
		members := n.GetState().Members
		n.hashes.mutex.Lock()
		defer n.hashes.mutex.Unlock()
		count, _ := n.hashes.countMatches(index, n.dependencies.id, members.VoterIDs)
		if count < members.GetMajority() {
			return fmt.Errorf("only %d voters have confirmed the state at entry %d", count, index)
		}
		return nil
	})
}

// countMatches counts the voters that agree at minIndex or later, this replica included. It requires the mutex.
func (h *hashHistory) countMatches(minIndex, selfID uint64, voterIDs []uint64) (matchCount int, hasReadyMatch bool) {
	for _, id := range voterIDs {
		if last := h.comparisons[id]; id == selfID || (last.isEqual && last.index >= minIndex) {
			matchCount++
			hasReadyMatch = hasReadyMatch || last.isPeerReady
		}
	}
	return matchCount, hasReadyMatch
}

func (h *hashHistory) add(position storage.Position) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.positions[position.Index%hashHistoryLength] = position
}

// findPosition returns the zero position if the index is not recent.
func (h *hashHistory) findPosition(index uint64) storage.Position {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if position := h.positions[index%hashHistoryLength]; position.Index == index {
		return position
	}
	return storage.Position{}
}

// recordComparison returns errDiverged once a majority of voterIDs has had another state.
func (h *hashHistory) recordComparison(peerID uint64, result comparison, selfID uint64, voterIDs []uint64) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// Hashes are chained, so a mismatch keeps the index at which it was first seen, and a match covers all before it.
	// A peer that replays its log matches at earlier indexes, which says nothing new.
	previous, isKnown := h.comparisons[peerID]
	if !isKnown || (result.isEqual && result.index >= previous.index) || (previous.isEqual && !result.isEqual) {
		h.comparisons[peerID] = result
	}
	var mismatchIndex uint64
	var mismatchCount int
	for _, id := range voterIDs {
		if last, isKnown := h.comparisons[id]; isKnown && !last.isEqual {
			mismatchCount++
			mismatchIndex = max(mismatchIndex, last.index)
		}
	}
	matchCount, _ := h.countMatches(mismatchIndex, selfID, voterIDs)
	majority := protocol.Majority(len(voterIDs))
	if isDisputed := mismatchCount > 0 && matchCount < majority; h.hasHashMismatch.Swap(isDisputed) != isDisputed {
		select {
		case h.mismatchChanges <- struct{}{}:
		default:
		}
	}
	if mismatchCount >= majority {
		return fmt.Errorf("%w at entry %d", errDiverged, mismatchIndex)
	}
	return nil
}
