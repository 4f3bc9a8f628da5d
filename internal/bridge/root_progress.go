package bridge

import (
	"sync/atomic"

	"arbiter/protocol"
)

// maxIdleSummaryCount is the number of the arbiter's answers without a new root after which a bridge has read every
// certified one. It counts answers and not time, so that an outage proves nothing.
const maxIdleSummaryCount = 25

// rootProgress tells a starting bridge from one whose next root has no certificate. The control poller calls
// observeSummary, and any goroutine may read hasCaughtUp.
type rootProgress struct {
	recordedEpoch    protocol.Uint64
	idleSummaryCount int
	hasCaughtUp      atomic.Bool
}

func (p *rootProgress) observeSummary(recordedEpoch, resolvedEpoch protocol.Uint64) {
	p.idleSummaryCount++
	if recordedEpoch != p.recordedEpoch {
		p.recordedEpoch = recordedEpoch
		p.idleSummaryCount = 0
	}
	if recordedEpoch >= resolvedEpoch || p.idleSummaryCount >= maxIdleSummaryCount {
		p.hasCaughtUp.Store(true)
	}
}

// isWaitingForRoots reports whether a release may be unpaid only because the bridge has just started.
func (f *follower) isWaitingForRoots() bool {
	recorded := f.store.getHeader()
	return !f.rootProgress.hasCaughtUp.Load() && recorded.HaltCause == "" && recorded.UnpaidCount > 0 &&
		uint64(recorded.Epoch) < f.resolvedEpoch.Load()
}
