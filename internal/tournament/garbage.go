package tournament

import (
	"time"

	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

// The budget of one garbage collection step counts store operations of about 2 microseconds each.
const (
	// emptyEntryBudget applies to a log entry without commands.
	emptyEntryBudget = 2048
	// commandBudget exceeds the garbage that one proposal leaves, so collection keeps pace with any load.
	commandBudget = 16
	// copiedBytesPerOperation converts the size of a copied body to operations.
	copiedBytesPerOperation = 1 << 10
)

const (
	// RetainedEventCount is the least number of latest events that Archive.GetEvents serves.
	RetainedEventCount = 100_000
	// eventTrimInterval batches the trimming of events, so that most entries do none.
	eventTrimInterval = 1024
	// resultRetentionMs is the least arbiter time for which a result outlives the resolution of its epoch.
	resultRetentionMs = protocol.Uint64(24 * time.Hour / time.Millisecond)
)

// endedClaim marks the keys of a claim in tablePending as garbage.
type endedClaim struct {
	number, sequence protocol.Uint64
	status           claimStatus
	isEvidence       bool
}

const endedClaimSize = 2*numberSize + 2

func (e *endedClaim) visitFields(c *codec.Codec) {
	visitNumbers(c, &e.number, &e.sequence)
	e.status.visitFields(c)
	c.Bool(&e.isEvidence)
}

// resultRetention expires results in generations, which needs no index by time or epoch.
type resultRetention struct {
	// The results through expiredSequence may be deleted.
	expiredSequence protocol.Uint64
	// The current generation ends at sequence, and none of its results concerns an epoch after epoch.
	sequence, epoch protocol.Uint64
	// expiryMs is when the current generation expires. It is 0 until epoch has resolved.
	expiryMs protocol.Uint64
}

// HasGarbage reports whether another log entry would delete keys.
func (m *Machine) HasGarbage() bool {
	return len(m.garbageQueue) > 0 || m.hasExpiredTombstones() || m.hasExpiredEvents() ||
		m.results.trimmed < m.header.retention.expiredSequence
}

// collectGarbage takes one bounded step. What it does depends on the stored state only, never on the cache.
func (m *Machine) collectGarbage(commandCount int) {
	budget := emptyEntryBudget
	if commandCount > 0 {
		budget = commandBudget * commandCount
	}
	m.advanceRetention()
	if m.hasExpiredEvents() {
		limit := m.events.trimmed + eventTrimInterval + protocol.Uint64(budget)
		m.events.trimThrough(min(m.events.count-RetainedEventCount, limit))
	}
	budget = m.collectClaims(budget)
	budget = m.deleteTombstones(budget)
	m.deleteResults(budget)
}

func (m *Machine) hasExpiredEvents() bool {
	return m.events.count-m.events.trimmed >= RetainedEventCount+eventTrimInterval
}

// collectClaims works through the garbage queue and returns the remaining budget.
func (m *Machine) collectClaims(budget int) int {
	// Only the last instance of a claim changes its body, so a prefetched one stays current until it is used.
	var bodies map[*claim][]byte
	count := 0
	for ; count < len(m.garbageQueue) && budget > 0; count++ {
		c := m.garbageQueue[count]
		if _, isPrefetched := bodies[c]; c.isArchived() && !isPrefetched {
			bodies = m.prefetchArchivedBodies(m.garbageQueue[count:], budget)
		}
		budget -= m.deletePendingKeys(c)
		// If the claim was proposed again, the keys under its ID belong to the later instance.
		if m.claims.deleteClaim(c) {
			budget -= m.archiveClaim(c, bodies[c])
			budget -= m.writeTombstone(c)
		}
		c.parent = nil
	}
	clear(m.garbageQueue[:count])
	m.garbageQueue = m.garbageQueue[count:]
	if len(m.garbageQueue) == 0 {
		m.garbageQueue = nil
	}
	m.garbage.trimThrough(m.garbage.trimmed + protocol.Uint64(count))
	return budget
}

func (m *Machine) deletePendingKeys(c *claim) (cost int) {
	m.store.Delete(tablePending.makeKey(c.sequence))
	for index := 1; index < c.countAllBackers(); index++ {
		m.store.Delete(makeBackerKey(c, index))
	}
	return c.countAllBackers()
}

// archiveClaim copies the body of a resolved claim or of evidence out of the log, and deletes any other body.
func (m *Machine) archiveClaim(c *claim, body []byte) (cost int) {
	bodyKey := tableBody.makeHashKey(c.id)
	if !c.isArchived() {
		m.store.Delete(bodyKey)
		return 1
	}
	m.store.Set(bodyKey, body)
	m.writeClaim(tableClaim.makeHashKey(c.id), c)
	return 3 + len(body)/copiedBytesPerOperation
}

func (m *Machine) writeTombstone(c *claim) (cost int) {
	if c.epoch <= m.header.resolvedEpoch {
		return 0
	}
	m.writeClaim(tableTombstone.makeHashKey(c.id), c)
	m.store.Set(tableExpiry.makeKey(c.epoch, c.sequence), c.id[:])
	return 2
}

func (m *Machine) hasExpiredTombstones() bool {
	return m.header.expiryEpoch <= min(m.header.resolvedEpoch, m.header.maxRemovalEpoch)
}

// deleteTombstones deletes the tombstones of resolved epochs and returns the remaining budget.
func (m *Machine) deleteTombstones(budget int) int {
	if budget <= 0 || !m.hasExpiredTombstones() {
		return budget
	}
	h := &m.header
	lower := tableExpiry.makeKey(h.expiryEpoch, h.expirySequence)
	h.expiryEpoch, h.expirySequence = h.resolvedEpoch+1, 0
	var keys [][]byte
	for key, claimID := range m.store.Scan(lower, tableExpiry.makeKey(h.resolvedEpoch+1)) {
		epoch, sequence := decodeKeyNumber(key), decodeNumber(key[1+numberSize:])
		if len(keys) >= budget {
			h.expiryEpoch, h.expirySequence = epoch, sequence
			break
		}
		keys = append(keys, tableExpiry.makeKey(epoch, sequence), tableTombstone.makeHashKey(protocol.Hash(claimID)))
	}
	m.deleteKeys(keys)
	return budget - len(keys)
}

func (m *Machine) advanceRetention() {
	switch r := &m.header.retention; {
	case r.sequence == r.expiredSequence && m.results.count > r.sequence:
		r.sequence = m.results.count
		r.epoch = m.header.sealedEpoch
		r.expiryMs = 0
	case r.sequence == r.expiredSequence:
	case r.expiryMs == 0 && m.header.resolvedEpoch >= r.epoch:
		r.expiryMs = m.nowMs + resultRetentionMs
	case r.expiryMs != 0 && m.nowMs > r.expiryMs:
		r.expiredSequence = r.sequence
	}
}

func (m *Machine) deleteResults(budget int) {
	if budget <= 0 || m.results.trimmed == m.header.retention.expiredSequence {
		return
	}
	last := min(m.header.retention.expiredSequence, m.results.trimmed+protocol.Uint64(budget))
	var keys [][]byte
	for sequence, result := range resultList.scanItems(m.store, m.results.trimmed+1) {
		if sequence > last {
			break
		}
		// A proof that took effect again after a revocation has a later result under the same ID.
		if sequence >= m.header.compromise.sequence || m.archive.findSequence(result.ID) == sequence {
			keys = append(keys, tableResultID.makeHashKey(result.ID))
		}
	}
	m.deleteKeys(keys)
	m.results.trimThrough(last)
}

// deleteKeys deletes what a finished scan collected. A Store need not support writes during a scan.
func (m *Machine) deleteKeys(keys [][]byte) {
	for _, key := range keys {
		m.store.Delete(key)
	}
}
