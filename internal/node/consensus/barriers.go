package consensus

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"arbiter/internal/wire/codec"
)

const (
	// probeInterval is the longest time between two ReadIndex requests. Their answers keep the replica ready.
	probeInterval = 100 * time.Millisecond
	// While maxUnansweredCount requests are unanswered, the next one waits for up to readPipelineInterval.
	maxUnansweredCount   = 3
	readPipelineInterval = 5 * time.Millisecond
	// NonVoterReadInterval bounds the requests of a non-voting replica, each of which costs every voter a heartbeat.
	NonVoterReadInterval = readPipelineInterval
	// maxApplyLag, plus getSyncTimeoutMargin, is how far behind the commit index a ready replica can be.
	maxApplyLag = 3 * time.Second
)

// BarrierScope is the part of the state that a reader needs to be current. Each scope includes those before it.
type BarrierScope int

// Machine.PreviewEntries defines the part of the state that is in ScopePartial.
const (
	ScopePartial BarrierScope = iota
	ScopeState
	scopeCount
)

// barrier is one ReadIndex request, shared by all readers that arrived before it was sent.
type barrier struct {
	sequence uint64
	sentAt   time.Duration
	// index is the commit index that a majority confirmed after sentAt, or 0.
	index uint64
	done  [scopeCount]chan struct{}
	errs  [scopeCount]error
	// nextScope is the first scope that has not been released.
	nextScope BarrierScope
}

func newBarrier() *barrier {
	return &barrier{done: [scopeCount]chan struct{}{make(chan struct{}), make(chan struct{})}}
}

func (b *barrier) release(scope BarrierScope, err error) {
	for ; b.nextScope <= scope; b.nextScope++ {
		b.errs[b.nextScope] = err
		close(b.done[b.nextScope])
	}
}

// barriers batches linearizable reads. It uses no lease: every barrier is confirmed by a majority.
// Any goroutine waits, the Raft loop sends and confirms, and the applier releases.
type barriers struct {
	wakeLoop             func()
	getSyncTimeoutMargin func() time.Duration
	// quorumTimeout is how long the replica stays ready without a confirmation.
	quorumTimeout time.Duration
	// confirmedAt and completedAt hold the sentAt of the last confirmed and the last completed barrier.
	confirmedAt, completedAt atomic.Int64
	// firstCompletedIndex is the applied index at which the first barrier completed, or 0.
	firstCompletedIndex atomic.Uint64

	mutex      sync.Mutex
	lastID     RequestID
	lastSentAt time.Duration
	// next collects the readers for the next request. sent is ordered by sequence.
	next *barrier
	sent []*barrier
	// currentIndexes holds the log index up to which each scope of the published state is current.
	currentIndexes [scopeCount]uint64
	isClosed       bool
}

func (b *barriers) getApplyTimeout() time.Duration {
	return b.quorumTimeout + maxApplyLag + b.getSyncTimeoutMargin()
}

// checkRecent returns an error unless the replica confirmed a barrier within quorumTimeout, and applied one within
// getApplyTimeout.
func (b *barriers) checkRecent(now time.Duration) error {
	switch {
	case now-time.Duration(b.confirmedAt.Load()) > b.quorumTimeout:
		return ErrNoQuorum
	case now-time.Duration(b.completedAt.Load()) > b.getApplyTimeout():
		return errCatchingUp
	}
	return nil
}

func (b *barriers) wait(ctx context.Context, scope BarrierScope) error {
	b.mutex.Lock()
	if b.isClosed {
		b.mutex.Unlock()
		return ErrIncarnationEnded
	}
	if b.next == nil {
		b.next = newBarrier()
		b.wakeLoop()
	}
	joined := b.next
	b.mutex.Unlock()
	select {
	case <-joined.done[scope]:
		return joined.errs[scope]
	case <-ctx.Done():
		return ctx.Err()
	}
}

// takeRequest returns the context of the ReadIndex request that is due, or nil and the time until one may be.
func (b *barriers) takeRequest(now, minInterval time.Duration, isForced bool) ([]byte, time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	interval := probeInterval
	if b.next != nil {
		interval = readPipelineInterval
		if len(b.sent) < maxUnansweredCount || b.sent[len(b.sent)-maxUnansweredCount].index != 0 {
			interval = minInterval
		}
	}
	if delay := b.lastSentAt + interval - now; delay > 0 && !isForced {
		return nil, delay
	}
	if b.next == nil {
		b.next = newBarrier()
	}
	b.lastID.Sequence++
	b.lastSentAt = now
	b.next.sequence = b.lastID.Sequence
	b.next.sentAt = now
	b.sent = append(b.sent, b.next)
	b.next = nil
	encoder := codec.NewEncoder(nil)
	b.lastID.visitFields(&encoder)
	return encoder.Encoded(), 0
}

// confirm records an answer. It also holds for earlier requests, so a lost request needs no retry of its own,
// and no request waits for an entry that a deposed leader had announced but never committed.
func (b *barriers) confirm(answer raft.ReadState) {
	var id RequestID
	decoder := codec.NewDecoder(answer.RequestCtx)
	id.visitFields(&decoder)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, pending := range b.sent {
		switch {
		case id.Origin != b.lastID.Origin || pending.sequence > id.Sequence:
		case pending.index == 0:
			pending.index = answer.Index
			b.confirmedAt.Store(int64(pending.sentAt))
		default:
			pending.index = min(pending.index, answer.Index)
		}
	}
	b.completeApplied()
}

func (b *barriers) advance(scope BarrierScope, index uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.currentIndexes[scope] = index
	b.completeApplied()
}

func (b *barriers) completeApplied() {
	for len(b.sent) > 0 && b.sent[0].index != 0 && b.sent[0].index <= b.currentIndexes[ScopeState] {
		b.completedAt.Store(int64(b.sent[0].sentAt))
		b.firstCompletedIndex.CompareAndSwap(0, b.currentIndexes[ScopeState])
		b.completeOldest(nil)
	}
	for _, pending := range b.sent {
		if pending.index != 0 && pending.index <= b.currentIndexes[ScopePartial] {
			pending.release(ScopePartial, nil)
		}
	}
}

func (b *barriers) completeOldest(err error) {
	b.sent[0].release(ScopeState, err)
	b.sent = b.sent[1:]
}

// expire fails the barriers that are too old to make the replica ready.
func (b *barriers) expire(now time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for len(b.sent) > 0 {
		switch age := now - b.sent[0].sentAt; {
		case b.sent[0].index == 0 && age > b.quorumTimeout:
			b.completeOldest(ErrNoQuorum)
		case age > b.getApplyTimeout():
			b.completeOldest(errCatchingUp)
		default:
			return
		}
	}
}

func (b *barriers) close() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isClosed = true
	if b.next != nil {
		b.sent = append(b.sent, b.next)
	}
	for len(b.sent) > 0 {
		b.completeOldest(ErrIncarnationEnded)
	}
}
