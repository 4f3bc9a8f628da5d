package admission

import (
	"sync"
	"sync/atomic"

	"arbiter/internal/node/admission/cost"
)

const (
	// A connection is not read while it has this many queued jobs or barrier waits, or holds this many bytes.
	maxQueuedJobs      = 32
	maxBarrierWaits    = 256
	sessionWindowBytes = 8 << 20
	// While all sessions together have more than congestedPendingCount jobs and waits, a connection may have one.
	// A client with priority may then have maxCongestedPending, divided between its connections, unless memory is
	// scarce: the requests of thousands of such clients would exceed its limit.
	congestedPendingCount = 4096
	maxCongestedPending   = 16

	// inputGrantBytes is what a new connection may read, and what one job of KindReceive adds for a metered one.
	inputGrantBytes     = 16 << 10
	unmeteredGrantBytes = 128 << 10
	maxInputBytes       = 1 << 20
	// maxUnchargedReads bounds the system calls that a client can cause with tiny packets.
	maxUnchargedReads = 32
	// scarceByteCost applies while memory is scarce. More input then causes eviction scans, and garbage to collect.
	scarceByteCost = 10 * cost.RawByte
)

// addPending changes one of the session's counters, and the sums of the controller and of the source.
func (s *Session) addPending(counter *atomic.Int32, delta int32) {
	s.controller.pendingCount.Add(delta)
	s.source.pendingCount.Add(delta)
	count := counter.Add(delta)
	// Waking the reader at half of a limit lets it read many requests per wake-up.
	if delta < 0 && (count < maxCongestedPending || count == maxQueuedJobs/2 || count == maxBarrierWaits/2) {
		s.wakeReader()
	}
}

func (s *Session) wakeReader() {
	select {
	case s.capacityFreed <- struct{}{}:
	default:
	}
}

// waitUntil returns nil once condition holds. Only the goroutine that reads the connection calls it.
func (s *Session) waitUntil(condition func() bool) error {
	for !s.isClosed() && !condition() {
		select {
		case <-s.capacityFreed:
		case <-s.lifetime.Done():
		}
	}
	return s.lifetime.Err()
}

// WaitForMessageCapacity returns nil once the next message may be read, so a client is slowed instead of refused.
func (s *Session) WaitForMessageCapacity() error {
	return s.waitUntil(func() bool { return s.canStartCall() && !s.isWindowFull() })
}

// WaitForCallCapacity returns nil once the next request of a batch may start.
func (s *Session) WaitForCallCapacity() error { return s.waitUntil(s.canStartCall) }

func (s *Session) isWindowFull() bool { return s.entry.GetHeldBytes() >= sessionWindowBytes }

func (s *Session) canStartCall() bool {
	waitCount := s.barrierWaitCount.Load()
	jobCount := s.queuedJobCount.Load()
	switch {
	case jobCount+waitCount == 0:
		return true
	case jobCount >= maxQueuedJobs || waitCount >= maxBarrierWaits:
		return false
	case s.controller.pendingCount.Load() <= congestedPendingCount && !s.controller.sessions.IsMemoryScarce():
		return true
	}
	owner := s.selectClass(KindSubmission)
	isBelowShare := (jobCount+waitCount)*s.client.Load().sessionCount.Load() < maxCongestedPending
	return owner == classReserved || owner.hasPriority() && isBelowShare && !s.controller.sessions.IsMemoryScarce()
}

// inputAllowance is what a connection may read without a job of KindReceive. Small requests and admitted submissions
// restore it, so an honest agent's connection never competes for input with junk.
type inputAllowance struct {
	mutex              sync.Mutex
	byteCount          int
	unchargedReadCount int
}

// add returns the new values.
func (a *inputAllowance) add(byteCount, chargedReadCount int) (allowedBytes, unchargedReadCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.byteCount = min(a.byteCount+byteCount, maxInputBytes)
	a.unchargedReadCount = max(0, a.unchargedReadCount-chargedReadCount)
	return a.byteCount, a.unchargedReadCount
}

// WaitForInput returns the positive number of bytes that the next read from the connection may return.
func (s *Session) WaitForInput() (int, error) {
	allowedBytes, unchargedReadCount := s.input.add(0, 0)
	if allowedBytes > 0 && unchargedReadCount < maxUnchargedReads {
		return allowedBytes, nil
	}
	grantBytes := unmeteredGrantBytes
	byteCost := cost.RawByte
	if s.isMetered.Load() {
		grantBytes = inputGrantBytes
	}
	if s.controller.sessions.IsMemoryScarce() {
		grantBytes = inputGrantBytes
		byteCost = scarceByteCost
	}
	grantBytes = max(0, grantBytes-allowedBytes)
	estimate := cost.Multiply(unchargedReadCount, cost.SocketCall) + cost.Multiply(grantBytes, byteCost)
	if err := s.WaitUntilScheduled(KindReceive, estimate, grantBytes); err != nil {
		return 0, err
	}
	allowedBytes, _ = s.input.add(grantBytes, unchargedReadCount)
	return allowedBytes, nil
}

// RecordInput reports one read from the connection.
func (s *Session) RecordInput(byteCount int) { s.input.add(-byteCount, -1) }

// RecordRequest restores the input that the job of a request pays for: its framing, and a small request itself.
func (s *Session) RecordRequest(byteCount int) {
	const framingBytes, maxChargedBytes = 48, 256
	s.input.add(min(byteCount+framingBytes, maxChargedBytes), 2)
}
