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
	// maxSessionBytes is the memory beyond which a session is closed: its client does not read its results.
	maxSessionBytes = 3 * sessionWindowBytes
	// maxProtectedSessions is the number of connections up to which an identity with priority is evicted last.
	maxProtectedSessions = 16
	// connectionBytes is the stack, buffers and state of an idle connection without TLS.
	connectionBytes = 14 << 10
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
	// footprintBytes is the memory that the connections need even while idle. Its limit is maxCount*connectionBytes.
	footprintBytes atomic.Int64
	evictions      *prometheus.CounterVec
	// evictionMutex admits one eviction scan at a time.
	evictionMutex sync.Mutex

	mutex    sync.Mutex
	open     map[*Session]struct{}
	isClosed bool
}

func newSessionSet(maxCount int, maxBytes int64) *sessionSet {
	return &sessionSet{maxCount: maxCount, maxBytes: maxBytes, open: map[*Session]struct{}{}}
}

// ReserveMemory accounts for buffered bytes. It never waits for memory, but can close this or other sessions.
func (s *Session) ReserveMemory(byteCount int) {
	set := s.controller.sessions
	if s.addHeldBytes(byteCount) > maxSessionBytes {
		set.evictions.WithLabelValues("memory").Inc()
		s.Close()
	}
	if set.heldBytes.Load() > set.maxBytes {
		set.evictForMemory()
	}
}

// ReleaseMemory reverses ReserveMemory, and counts as progress.
func (s *Session) ReleaseMemory(byteCount int) {
	if s.addHeldBytes(-byteCount)+byteCount >= sessionWindowBytes {
		s.wakeReader()
	}
}

// GrowFootprint accounts for memory that the connection keeps until it closes. It can close this or other sessions.
func (s *Session) GrowFootprint(byteCount int) {
	set := s.controller.sessions
	s.mutex.Lock()
	if !s.isClosed() {
		s.footprintBytes.Add(int64(byteCount))
		set.footprintBytes.Add(int64(byteCount))
	}
	s.mutex.Unlock()
	if set.footprintBytes.Load() > set.getFootprintLimit() {
		set.evictIdleSessions()
	}
}

func (set *sessionSet) getFootprintLimit() int64 { return int64(set.maxCount) * connectionBytes }

// RecordProgress marks a session that waits for stream items as in use.
func (s *Session) RecordProgress() { s.addHeldBytes(0) }

func (set *sessionSet) isMemoryScarce() bool { return set.heldBytes.Load() > set.maxBytes/2 }

func (s *Session) addHeldBytes(delta int) (heldBytes int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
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
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.heldBytes, s.progressAt
}

// evictionCandidate is a snapshot of a session.
type evictionCandidate struct {
	session   *Session
	tier      tier
	heldBytes int
	// score starts as the seconds without progress. The highest score is evicted first.
	score float64
}

func (set *sessionSet) listCandidates() (candidates []evictionCandidate) {
	now := time.Now()
	for _, session := range set.listSessions() {
		heldBytes, progressAt := session.getMemoryUse()
		owner := session.handshakeClient.Load()
		candidate := evictionCandidate{
			session: session, tier: classParameters[owner.selectClass(KindStatus)].tier, heldBytes: heldBytes,
			score: max(time.Millisecond, now.Sub(progressAt)).Seconds(),
		}
		if owner.sessionCount.Load() > maxProtectedSessions {
			candidate.tier = tierPublic
		}
		candidates = append(candidates, candidate)
	}
	return candidates
}

// evictForMemory closes the sessions that have held the most byte-seconds. It spares those that hold less than an
// equal share of half of the limit, so a small request is never evicted.
func (set *sessionSet) evictForMemory() {
	tierFactors := [tierCount]float64{tierReserved: 1e-6, tierBonded: 1e-2, tierPublic: 1}
	if !set.evictionMutex.TryLock() {
		return // Nobody waits for another's scan. The next reservation checks again.
	}
	defer set.evictionMutex.Unlock()
	sparedBytes := int(set.maxBytes) / 2 / max(1, set.countSessions())
	candidates := set.listCandidates()
	for index := range candidates {
		candidate := &candidates[index]
		candidate.score *= float64(max(0, candidate.heldBytes-sparedBytes)) * tierFactors[candidate.tier]
	}
	set.closeCandidates("memory", candidates, func() bool { return set.heldBytes.Load() > set.maxBytes*7/8 })
}

// evictIdleSessions closes the longest idle sessions, one in 64 to amortize the scan. A tier with priority is protected
// only while it has at most half of the limit, since every new connection starts as an anonymous one.
func (set *sessionSet) evictIdleSessions() {
	if !set.evictionMutex.TryLock() {
		return
	}
	defer set.evictionMutex.Unlock()
	limit := set.getFootprintLimit()
	candidates := set.listCandidates()
	var tierFootprints [tierCount]int64
	for _, candidate := range candidates {
		tierFootprints[candidate.tier] += candidate.session.footprintBytes.Load()
	}
	for index := range candidates {
		candidate := &candidates[index]
		if candidate.tier != tierPublic && tierFootprints[candidate.tier] <= limit/2 {
			candidate.score = 0
		}
	}
	target := limit - int64(set.maxCount/64)*connectionBytes
	set.closeCandidates("connections", candidates, func() bool { return set.footprintBytes.Load() > target })
}

func (set *sessionSet) closeCandidates(cause string, candidates []evictionCandidate, isOverTarget func() bool) {
	slices.SortFunc(candidates, func(a, b evictionCandidate) int { return cmp.Compare(b.score, a.score) })
	for index := 0; index < len(candidates) && isOverTarget(); index++ {
		set.evictions.WithLabelValues(cause).Inc()
		candidates[index].session.Close()
	}
}

func (set *sessionSet) addSession(session *Session) {
	set.mutex.Lock()
	set.open[session] = struct{}{}
	isClosed := set.isClosed
	set.mutex.Unlock()
	if isClosed {
		session.Close()
	}
	session.GrowFootprint(connectionBytes)
}

func (set *sessionSet) removeSession(session *Session, heldBytes int) {
	set.heldBytes.Add(-int64(heldBytes))
	set.footprintBytes.Add(-session.footprintBytes.Load())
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
