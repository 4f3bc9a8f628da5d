package admission

import (
	"context"
	"crypto/rand"
	"net/netip"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/internal/node/admission/cost"
	"arbiter/internal/node/admission/precheck"
	"arbiter/internal/platform/connlimit"
	"arbiter/internal/platform/fairqueue"
	"arbiter/protocol"
)

const (
	// replyOverheadBytes is the output that every job is charged: the envelope of a reply, or an error.
	replyOverheadBytes = 200
	// contendedFlowCount is the number of waiting clients from which a queue counts as contended.
	contendedFlowCount = 16
	// maxHandshakeJobs is twice what a handshake needs. It bounds what a copied credential can charge to its signer.
	maxHandshakeJobs = 16
	// Unused identities all have the same usage, so each pending job of their network adds rankPerPendingJob. The
	// total is capped at the cost of a few jobs, after which an identity's own usage decides.
	rankPerPendingJob = 25 * time.Microsecond
	maxRankedJobs     = 16
)

// Session is the admission state of one connection. It is safe for concurrent use.
// Once it is closed, its queued jobs and their callbacks are discarded.
type Session struct {
	controller *Controller
	pipeline   *precheck.Pipeline
	challenge  protocol.Hash
	lifetime   context.Context
	cancel     context.CancelFunc
	closeOnce  sync.Once
	disconnect func()
	entry      *connlimit.Entry
	// source stands for all connections from the same network, in the queues of handshakes that have no priority.
	source *client
	// ordinal is the number of sessions that the identity had once this one had authenticated, or else zero.
	ordinal atomic.Int32

	// client is anonymous until Authenticate. handshakeClient pays for the handshake. It equals client except between
	// PresentCredential and Authenticate, and holds the session's reference in the registry. Both change under mutex.
	client, handshakeClient  atomic.Pointer[client]
	handshakeJobCount        atomic.Int64
	hasStartedAuthentication atomic.Bool
	isMetered                atomic.Bool
	input                    inputAllowance
	queuedJobCount           atomic.Int32
	barrierWaitCount         atomic.Int32
	// capacityFreed wakes the goroutine that reads the connection.
	capacityFreed chan struct{}

	mutex    sync.Mutex
	backlogs []sessionBacklog
}

// sessionBacklog holds the jobs that a session has in one queue on behalf of one client.
type sessionBacklog struct {
	*fairqueue.Backlog
	queue *fairqueue.Queue
	payer *client
}

// OpenSession admits a connection, and evicts others if there are too many. Closing the session calls disconnect.
func (c *Controller) OpenSession(source netip.Prefix, disconnect func()) *Session {
	s := &Session{controller: c, disconnect: disconnect, capacityFreed: make(chan struct{}, 1)}
	s.entry = c.sessions.NewEntry(source, entryOwner{s})
	s.source, _ = c.sources.Get(source)
	if s.source == nil {
		s.source = new(client)
		c.sources.Add(source, s.source)
	}
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	s.pipeline = c.checker.NewPipeline(submissionOrigin{s})
	rand.Read(s.challenge[:])
	anonymous := new(client)
	s.client.Store(anonymous)
	s.handshakeClient.Store(anonymous)
	s.input.byteCount = inputGrantBytes
	s.entry.Insert()
	return s
}

// EnableMetering makes the session's traffic count against the bandwidth limit.
func (s *Session) EnableMetering() { s.isMetered.Store(true) }

// Context returns a context that ends when the session closes.
func (s *Session) Context() context.Context { return s.lifetime }

func (s *Session) isClosed() bool { return s.lifetime.Err() != nil }

// Close disconnects the session and frees its resources.
func (s *Session) Close() {
	s.closeOnce.Do(func() {
		s.mutex.Lock()
		s.cancel()
		for _, backlog := range s.backlogs {
			s.addPending(&s.queuedJobCount, -int32(backlog.Close()))
		}
		if s.IsAuthenticated() {
			s.client.Load().sessionCount.Add(-1)
		}
		s.controller.clients.releaseClient(s.handshakeClient.Load())
		s.entry.Remove()
		s.mutex.Unlock()
		s.disconnect()
	})
}

// CloseOnPanic contains a panic as net/http does, so that no request can stop all replicas. It must be deferred.
func (s *Session) CloseOnPanic() {
	if cause := recover(); cause != nil {
		s.controller.logger.Error("request handler panicked", "cause", cause, "stack", string(debug.Stack()))
		s.Close()
	}
}

// getPayer returns the client that is charged for a job. Connections and unbonded keys cost nothing, so the work that a
// new one causes is charged to its source.
func (s *Session) getPayer(kind Kind) *client {
	payer := s.client.Load()
	if kind.isHandshake() && s.handshakeJobCount.Load() <= maxHandshakeJobs {
		payer = s.handshakeClient.Load()
	}
	if kind <= KindTLSHandshake && !payer.selectClass(kind).hasPriority() {
		return s.source
	}
	return payer
}

func (s *Session) selectClass(kind Kind) class { return s.getPayer(kind).selectClass(kind) }

func (s *Session) getBacklog(kind Kind) sessionBacklog {
	kind = s.getQueueKind(kind)
	payer := s.getPayer(kind)
	queue := s.controller.capacity.queues[payer.selectClass(kind)][kind]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, backlog := range s.backlogs {
		if backlog.queue == queue && backlog.payer == payer {
			return backlog
		}
	}
	created := sessionBacklog{queue: queue, payer: payer}
	created.Backlog = payer.getFlow(kind, queue).NewBacklog(func(run func()) {
		defer s.CloseOnPanic()
		s.addPending(&s.queuedJobCount, -1)
		s.refreshStanding()
		run()
	})
	if s.isClosed() {
		created.Close()
	}
	s.backlogs = append(s.backlogs, created)
	return created
}

// getQueueKind returns the kind whose queue takes the session's jobs of kind.
func (s *Session) getQueueKind(kind Kind) Kind {
	if kind == KindSetup && s.IsAuthenticated() {
		return KindStatus // Later calls must not raise the usage that ranks the client's next handshake.
	}
	return kind
}

// Schedule queues a job, and charges estimate before it runs. A job may block only on the dependency of its kind.
func (s *Session) Schedule(kind Kind, estimate time.Duration, run func()) {
	s.addJob(kind, fairqueue.Job{Cost: estimate, ByteCount: replyOverheadBytes, Run: run})
}

// ScheduleDetached is Schedule for a job that can block on anything. It runs on its own goroutine, and counts against
// the session's queued jobs until it returns.
func (s *Session) ScheduleDetached(kind Kind, estimate time.Duration, run func()) {
	s.Schedule(kind, estimate, func() {
		s.addPending(&s.queuedJobCount, 1)
		go func() {
			defer s.CloseOnPanic()
			defer s.addPending(&s.queuedJobCount, -1)
			run()
		}()
	})
}

func (s *Session) addJob(kind Kind, job fairqueue.Job) {
	if !s.isMetered.Load() {
		job.ByteCount = 0
	}
	if kind.isHandshake() {
		s.handshakeJobCount.Add(1)
	}
	if kind = s.getQueueKind(kind); !kind.isHandshake() { // All jobs of one queue are ranked alike.
		job.RankOffset = cost.Multiply(min(int(s.source.pendingCount.Load()), maxRankedJobs), rankPerPendingJob)
	}
	backlog := s.getBacklog(kind)
	s.addPending(&s.queuedJobCount, 1)
	if !backlog.AddJob(job) {
		s.addPending(&s.queuedJobCount, -1)
	}
}

// Charge corrects the estimate of a running job by extra, which can be negative, and adds its output.
func (s *Session) Charge(kind Kind, extra time.Duration, outputBytes int) {
	if !s.isMetered.Load() {
		outputBytes = 0
	}
	if extra != 0 || outputBytes != 0 {
		s.getBacklog(kind).Charge(extra, outputBytes)
	}
}

// WaitUntilScheduled pays for work that the caller then does on its own goroutine, because it can block on the
// network. It returns an error if the session closes first.
func (s *Session) WaitUntilScheduled(kind Kind, estimate time.Duration, byteCount int) error {
	for ; estimate > 2*cost.MaxJob; estimate -= cost.MaxJob {
		if err := s.runAndWait(kind, cost.MaxJob, 0, func() {}); err != nil {
			return err
		}
	}
	return s.runAndWait(kind, estimate, byteCount, func() {})
}

func (s *Session) runAndWait(kind Kind, estimate time.Duration, byteCount int, run func()) error {
	finished := make(chan struct{})
	s.addJob(kind, fairqueue.Job{Cost: estimate, ByteCount: byteCount, Run: func() {
		run()
		close(finished)
	}})
	select {
	case <-finished:
		return nil
	case <-s.lifetime.Done():
		return s.lifetime.Err()
	}
}

// IsContended reports whether a page or a notification should be cut short, to free its queue or its memory.
func (s *Session) IsContended(kind Kind) bool {
	if s.isWindowFull() {
		return true
	}
	owner := s.selectClass(kind)
	if !owner.hasPriority() && s.controller.sessions.IsMemoryScarce() {
		return true
	}
	return s.controller.capacity.queues[owner][kind].GetStatistics().FlowCount >= contendedFlowCount
}
