package consensus

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"arbiter/protocol"
)

const (
	// nonVoterReadsPerSecond is twice the rate that NonVoterReadInterval allows.
	nonVoterReadsPerSecond = 400
	// nonVoterAcksPerSecond exceeds the rate at which a leader sends entries and commit indexes to one replica.
	nonVoterAcksPerSecond = 40_000
	nonVoterAckBurst      = 4000
	// Each linearizable read causes a heartbeat, but a non-voting replica's response only shows that it is alive.
	nonVoterHeartbeatsPerSecond = 100
	// nonVoterCosignaturesPerSecond takes about a tenth of each voter's applier.
	nonVoterCosignaturesPerSecond = 2000
)

// nonVoterFlow is a voter's flow control of one non-voting replica, shared by all of that replica's streams. It delays
// messages, which blocks only the sender, and drops only responses to heartbeats.
type nonVoterFlow struct {
	acks         *rate.Limiter
	heartbeats   *rate.Limiter
	reads        *rate.Limiter
	cosignatures *rate.Limiter

	// windowLock guards the fields below.
	windowLock *semaphore.Weighted
	// windowSize is the size of the entries admitted since the log ended at windowStartIndex.
	windowSize       int
	windowStartIndex uint64
}

func newNonVoterFlow() *nonVoterFlow {
	return &nonVoterFlow{
		acks:       rate.NewLimiter(nonVoterAcksPerSecond, nonVoterAckBurst),
		heartbeats: rate.NewLimiter(nonVoterHeartbeatsPerSecond, nonVoterHeartbeatsPerSecond),
		reads:      rate.NewLimiter(nonVoterReadsPerSecond, nonVoterReadsPerSecond),
		// The burst admits the largest validity proof without a delay.
		cosignatures: rate.NewLimiter(nonVoterCosignaturesPerSecond, protocol.MaxSegmentCount),
		windowLock:   semaphore.NewWeighted(1),
	}
}

// waitForCosignatures waits until the sender may make every voter recover count signatures.
func (f *nonVoterFlow) waitForCosignatures(ctx context.Context, count int) error {
	for burst := f.cosignatures.Burst(); count > 0; count -= burst {
		if err := f.cosignatures.WaitN(ctx, min(count, burst)); err != nil {
			return err
		}
	}
	return nil
}

// waitForWindow admits an entry of size bytes. A window closes at nonVoterSentSize, and the next one opens once the
// entries before the closed one are applied. About two windows are thus unapplied, twice the sender's own limit.
func (f *nonVoterFlow) waitForWindow(ctx context.Context, size int, states *publisher, lastIndex *atomic.Uint64) error {
	if err := f.windowLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.windowLock.Release(1)
	for f.windowSize >= nonVoterSentSize {
		published := states.current.Load()
		// A new leader may have truncated the log below windowStartIndex.
		if published.state.Index >= min(f.windowStartIndex, lastIndex.Load()) {
			f.windowSize = 0
			f.windowStartIndex = lastIndex.Load()
			break
		}
		select {
		case <-published.replaced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	f.windowSize += size
	return nil
}
