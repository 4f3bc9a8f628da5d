package admission

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"arbiter/protocol"
)

const (
	// maxSessionBytes is the memory beyond which a session is closed: its client requests results and does not read them.
	maxSessionBytes = 3 * sessionWindowBytes
	// maxProtectedSessions is the number of connections up to which an identity with priority is evicted last.
	maxProtectedSessions = 8
)

// computeMemoryLimit returns the bytes of requests and responses that all sessions together may hold.
func computeMemoryLimit(domain *protocol.Domain) int64 {
	const baseBytes, proposalCount = 64 << 20, 1024
	return int64(baseBytes + proposalCount*domain.SegmentCount()*len(protocol.Hash{}))
}

// sessionSet bounds connections and their memory. At a limit it evicts the sessions that make the least progress,
// because refusing new ones would let idle connections lock out an honest newcomer.
type sessionSet struct {
	maxCount  int
	maxBytes  int64
	heldBytes atomic.Int64
	evictions *prometheus.CounterVec
	// evictionMutex admits one eviction scan at a time.
	evictionMutex sync.Mutex

	mutex    sync.Mutex
	open     map[*Session]struct{}
	isClosed bool
}

func newSessionSet(maxCount int, maxBytes int64, evictions *prometheus.CounterVec) *sessionSet {
	return &sessionSet{maxCount: maxCount, maxBytes: maxBytes, evictions: evictions, open: map[*Session]struct{}{}}
}

// ReserveMemory accounts for buffered bytes. It never waits for memory, but can close this or other sessions.
func (s *Session) ReserveMemory(byteCount int) {
	sessions := s.controller.sessions
	if s.addHeldBytes(byteCount) > maxSessionBytes {
		sessions.evictions.WithLabelValues("memory").Inc()
		s.Close()
	}
	if sessions.heldBytes.Load() > sessions.maxBytes {
		sessions.evictSessions("memory", scoreMemoryUse, func() bool { return sessions.heldBytes.Load() > sessions.maxBytes*3/4 })
	}
}

// ReleaseMemory reverses ReserveMemory, and counts as progress.
func (s *Session) ReleaseMemory(byteCount int) {
	if s.addHeldBytes(-byteCount)+byteCount >= sessionWindowBytes {
		s.wakeReader()
	}
}

// RecordProgress marks a session that waits for stream items as in use.
func (s *Session) RecordProgress() { s.addHeldBytes(0) }

// IsMemoryScarce reports whether the sessions together hold over half of their limit.
func (s *Session) IsMemoryScarce() bool {
	return s.controller.sessions.heldBytes.Load() > s.controller.sessions.maxBytes/2
}

func (s *Session) addHeldBytes(delta int) (heldBytes int) {
	s.memoryMutex.Lock()
	defer s.memoryMutex.Unlock()
	if s.isClosed() {
		return 0
	}
	if delta < 0 || s.heldBytes == 0 {
		s.progressAt = time.Now()
	}
	s.heldBytes += delta
	s.controller.sessions.heldBytes.Add(int64(delta))
	return s.heldBytes
}

func (s *Session) getMemoryUse() (heldBytes int, progressAt time.Time) {
	s.memoryMutex.Lock()
	defer s.memoryMutex.Unlock()
	return s.heldBytes, s.progressAt
}

// scoreMemoryUse returns the byte-seconds for which the session has held memory without progress.
func scoreMemoryUse(s *Session) float64 {
	heldBytes, progressAt := s.getMemoryUse()
	return float64(heldBytes) * (time.Since(progressAt) + time.Millisecond).Seconds()
}

func scoreIdleTime(s *Session) float64 {
	_, progressAt := s.getMemoryUse()
	return time.Since(progressAt).Seconds()
}

// getEvictionWeight scales a session's score by its standing.
func (s *Session) getEvictionWeight() float64 {
	s.controller.scheduler.mutex.Lock()
	defer s.controller.scheduler.mutex.Unlock()
	switch current := s.client.selectClass(time.Now()); {
	case current.hasPriority() && s.client.sessionCount <= maxProtectedSessions:
		return 1e-6
	case current == classSuspect:
		return 1e3
	}
	return 1
}

// evictSessions closes sessions in descending order of score while isOverTarget holds.
func (set *sessionSet) evictSessions(cause string, computeScore func(*Session) float64, isOverTarget func() bool) {
	set.evictionMutex.Lock()
	defer set.evictionMutex.Unlock()
	if !isOverTarget() {
		return
	}
	type candidate struct {
		session *Session
		score   float64
	}
	var candidates []candidate
	for _, session := range set.listSessions() {
		candidates = append(candidates, candidate{session, computeScore(session) * session.getEvictionWeight()})
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.score, a.score) })
	for index := 0; index < len(candidates) && isOverTarget(); index++ {
		set.evictions.WithLabelValues(cause).Inc()
		candidates[index].session.Close()
	}
}

func (set *sessionSet) addSession(session *Session) {
	if set.countSessions() >= set.maxCount {
		// Evicting one in 64 amortizes the scan.
		set.evictSessions("connections", scoreIdleTime, func() bool { return set.countSessions() >= set.maxCount-set.maxCount/64 })
	}
	set.mutex.Lock()
	set.open[session] = struct{}{}
	isClosed := set.isClosed
	set.mutex.Unlock()
	if isClosed {
		session.Close()
	}
}

func (set *sessionSet) removeSession(session *Session) {
	heldBytes, _ := session.getMemoryUse()
	set.heldBytes.Add(-int64(heldBytes))
	set.mutex.Lock()
	defer set.mutex.Unlock()
	delete(set.open, session)
}

func (set *sessionSet) countSessions() int {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return len(set.open)
}

func (set *sessionSet) listSessions() []*Session {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return slices.Collect(maps.Keys(set.open))
}

func (set *sessionSet) closeAll() {
	set.mutex.Lock()
	set.isClosed = true
	set.mutex.Unlock()
	for _, session := range set.listSessions() {
		session.Close()
	}
}
