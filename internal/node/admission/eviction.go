package admission

import (
	"arbiter/internal/platform/connlimit"
	"arbiter/protocol"
)

const (
	// maxSessionBytes is the memory beyond which a session is closed: its client does not read its results.
	maxSessionBytes = 3 * sessionWindowBytes
	// maxProtectedSessions is the number of one identity's connections that are evicted after anonymous ones.
	maxProtectedSessions = 16
)

// computeMemoryLimit returns the bytes of requests and responses that all sessions together may hold.
func computeMemoryLimit(domain *protocol.Domain) int {
	const baseBytes, proposalCount = 64 << 20, 1024
	return baseBytes + proposalCount*domain.SegmentCount()*len(protocol.Hash{})
}

// ReserveMemory accounts for buffered bytes. It never waits for memory, but can close this or other sessions.
func (s *Session) ReserveMemory(byteCount int) {
	if s.entry.AddHeldBytes(byteCount) > maxSessionBytes {
		s.controller.metrics.evictions.WithLabelValues("memory").Inc()
		s.Close()
	}
}

// FreeMemory reverses ReserveMemory, and counts as progress.
func (s *Session) FreeMemory(byteCount int) {
	if s.entry.AddHeldBytes(-byteCount)+byteCount >= sessionWindowBytes {
		s.wakeReader()
	}
}

// AddFootprint accounts for memory that the connection keeps while it is idle. It can close this or other sessions.
func (s *Session) AddFootprint(byteCount int) { s.entry.AddFootprint(byteCount) }

// RecordProgress marks a session that waits for stream items as in use.
func (s *Session) RecordProgress() { s.entry.AddHeldBytes(0) }

// entryOwner implements connlimit.Owner.
type entryOwner struct{ session *Session }

func (o entryOwner) Evict() { o.session.Close() }

// GetProtection ignores a credential, so that a flood of handshakes takes no protection from authenticated sessions.
func (o entryOwner) GetProtection() connlimit.Protection {
	ordinal := int(o.session.ordinal.Load())
	if ordinal > maxProtectedSessions {
		return connlimit.Protection{}
	}
	level := classParameters[o.session.selectClass(KindStatus)].protectionLevel
	return connlimit.Protection{Level: level, Ordinal: ordinal}
}
