package peerapi

import "time"

const (
	// targetQueueDelay is the time for which a patch lets packets wait at the slowest link. Every log entry and
	// acknowledgement that shares that link waits as long. See journal/catch-up.md.
	targetQueueDelay = time.Millisecond
	// minRoundDuration outlasts a scheduler's time slice, which would otherwise count as a queue.
	minRoundDuration = 10 * time.Millisecond

	minWindowSize     = 32 << 10
	initialWindowSize = 256 << 10
	// maxWindowSize is gRPC's own window.
	maxWindowSize = 16 << 20
	// idleLinkGrowth is the least factor by which the window grows in a round without a queue.
	idleLinkGrowth = 1.25
)

// congestionWindow limits the bytes in flight to what fills the link without a queue. TCP's default congestion control
// would fill the link's whole buffer. A round is at least one window of acknowledged bytes.
type congestionWindow struct {
	size int
	// baseRoundTrip is the round trip without any queue of this sender.
	baseRoundTrip time.Duration
	// roundTrip is the least of the current round, which ignores pauses of either process. It is 0 before the first.
	roundTrip      time.Duration
	roundStartedAt time.Time
	ackedSize      int
	// wasFull is set if the sender has waited for the window in this round.
	wasFull bool
}

// recordAck notes that the peer has received size bytes.
func (w *congestionWindow) recordAck(size int, sentAt time.Time) {
	if sentAt.Before(w.roundStartedAt) {
		return // Their delay shows the previous size, to which a second reaction would make the window oscillate.
	}
	roundTrip := max(time.Since(sentAt), 1)
	for _, least := range []*time.Duration{&w.roundTrip, &w.baseRoundTrip} {
		if *least == 0 || roundTrip < *least {
			*least = roundTrip
		}
	}
	if w.ackedSize += size; w.ackedSize >= w.size && time.Since(w.roundStartedAt) >= minRoundDuration {
		w.endRound()
	}
}

func (w *congestionWindow) endRound() {
	factor := float64(w.baseRoundTrip+targetQueueDelay) / float64(w.roundTrip)
	if w.roundTrip-w.baseRoundTrip < targetQueueDelay/2 {
		factor = max(factor, idleLinkGrowth)
	}
	if factor < 1 && w.size == minWindowSize {
		// The delay has another cause, such as a longer route or other traffic, which must not starve the sender.
		w.baseRoundTrip = w.roundTrip
	}
	if factor < 1 || w.wasFull {
		w.size = min(max(int(float64(w.size)*min(max(factor, 0.5), 2)), minWindowSize), maxWindowSize)
	}
	w.roundStartedAt, w.roundTrip, w.ackedSize, w.wasFull = time.Now(), 0, 0, false
}
