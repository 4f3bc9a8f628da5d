package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/protocol"
)

const (
	// A connection is not read while it has this many queued jobs or holds this many bytes.
	maxQueuedJobs      = 32
	sessionWindowBytes = 8 << 20
	// maxJunkBacklog is the queued work of a junk class beyond which its new requests are refused.
	maxJunkBacklog = 25 * time.Millisecond
)

var errOverloaded = protocol.Errorf(protocol.ReasonOverloaded,
	"over %d recent requests of this connection had no effect, and the queue for such connections is full", toleratedStrikes)

// Session is the admission state of one connection. It is safe for concurrent use.
// Once it is closed, its queued jobs and their callbacks are discarded.
type Session struct {
	controller *Controller
	lifetime   context.Context
	cancel     context.CancelFunc
	closeOnce  sync.Once
	disconnect func()

	// client is guarded by scheduler.mutex.
	client         *client
	queuedJobCount atomic.Int32
	// capacityFreed wakes WaitForCapacity.
	capacityFreed chan struct{}
	order         reorderBuffer

	challenge       protocol.Hash
	identity        atomic.Pointer[protocol.Address]
	bondCheckedAtNs atomic.Int64

	memoryMutex sync.Mutex
	heldBytes   int
	// progressAt is when the session opened, began to hold memory, or last released some.
	progressAt time.Time
}

// OpenSession admits a connection, and evicts others if there are too many. Closing the session calls disconnect.
func (c *Controller) OpenSession(disconnect func()) *Session {
	s := &Session{
		controller: c, disconnect: disconnect, client: new(client), capacityFreed: make(chan struct{}, 1),
		challenge: generateChallenge(), progressAt: time.Now(),
	}
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	c.sessions.addSession(s)
	return s
}

// Context returns a context that ends when the session closes.
func (s *Session) Context() context.Context { return s.lifetime }

func (s *Session) isClosed() bool { return s.lifetime.Err() != nil }

// Close disconnects the session and frees its resources.
func (s *Session) Close() {
	s.closeOnce.Do(func() {
		s.cancel()
		s.controller.scheduler.removeSession(s)
		s.controller.sessions.removeSession(s)
		s.disconnect()
	})
}

// Schedule queues a job, which must not block. Jobs of one session start in order and can run concurrently.
func (s *Session) Schedule(cost Cost, run func()) {
	s.controller.scheduler.enqueueJob(queryWork, job{session: s, cost: cost, run: run})
}

// Charge adds the cost of finished work. Many costly queries demote a client that has no priority.
func (s *Session) Charge(cost Cost) {
	s.controller.scheduler.chargeSession(s, queryWork, cost)
	if cost >= MaxJobCost {
		s.controller.scheduler.updateClient(s, func(sender *client) {
			if !sender.isBonded && !sender.hasProved && !sender.selectClass(time.Now()).isJunk() {
				sender.addStrike(time.Now(), false)
			}
		})
	}
}

// RecordJunk notes a request that was rejected or repeated. Many of them demote the client.
func (s *Session) RecordJunk() {
	s.controller.scheduler.updateClient(s, func(sender *client) { sender.addStrike(time.Now(), true) })
}

// HasPriority reports whether the client is the sequencer, the custodian, or a prover or bonded identity in good standing.
func (s *Session) HasPriority() bool { return s.getClass().hasPriority() }

func (s *Session) getClass() class {
	s.controller.scheduler.mutex.Lock()
	defer s.controller.scheduler.mutex.Unlock()
	return s.client.selectClass(time.Now())
}

// WaitForCapacity returns nil once the next request may be read, so a well-behaved client is slowed and never refused.
// For a sender of junk it returns an overloaded error instead of waiting for its jobs. One goroutine calls it at a time.
func (s *Session) WaitForCapacity() error {
	for !s.isClosed() {
		if heldBytes, _ := s.getMemoryUse(); heldBytes < sessionWindowBytes {
			if s.shouldRefuse() {
				s.controller.metrics.refusals.Inc()
				return errOverloaded
			}
			if count := s.queuedJobCount.Load(); count == 0 || count < maxQueuedJobs && !s.IsMemoryScarce() {
				return nil
			}
		}
		select {
		case <-s.capacityFreed:
		case <-s.lifetime.Done():
		}
	}
	return s.lifetime.Err()
}

// shouldRefuse spares a bonded client that has nothing queued, so that a demoted honest agent still gets its turn.
func (s *Session) shouldRefuse() bool {
	scheduler := s.controller.scheduler
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	current := s.client.selectClass(time.Now())
	return current.isJunk() && scheduler.sumQueues(current).queuedCost > maxJunkBacklog &&
		(current == classSuspect || s.queuedJobCount.Load() > 0)
}

// noteDequeued wakes the reader when the queue is half empty, so that it reads many requests per wake-up.
func (s *Session) noteDequeued() {
	if count := s.queuedJobCount.Add(-1); count == maxQueuedJobs/2 || count == 0 {
		s.wakeReader()
	}
}

func (s *Session) wakeReader() {
	select {
	case s.capacityFreed <- struct{}{}:
	default:
	}
}
