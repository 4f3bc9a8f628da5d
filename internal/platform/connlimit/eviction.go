package connlimit

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"
)

// Protection ranks an authenticated connection against eviction. The zero value is no protection.
type Protection struct {
	// Level is positive for a protected connection. A higher level is evicted later.
	Level int
	// Ordinal counts the connections of the same client. Within a level, a lower one is evicted later, so that no
	// client's second connection displaces another's first.
	Ordinal int
}

// candidate is a snapshot of an entry.
type candidate struct {
	Protection
	entry                     *Entry
	heldBytes, footprintBytes int
	// score starts as the seconds without progress. The highest score is evicted first, and zero never.
	score float64
}

func (t *Table) listCandidates() []candidate {
	entries := t.listEntries()
	candidates := make([]candidate, len(entries))
	now := time.Now()
	for index, entry := range entries {
		protection := entry.owner.GetProtection()
		entry.mutex.Lock()
		candidates[index] = candidate{
			Protection: protection, entry: entry, heldBytes: entry.heldBytes, footprintBytes: entry.footprintBytes,
			score: (max(0, now.Sub(entry.progressAt)) + time.Millisecond).Seconds(),
		}
		entry.mutex.Unlock()
	}
	return candidates
}

// enforceMemoryLimit evicts the entries that have held the most byte-seconds. Each level of protection divides that
// product by 100. An entry within an equal share of half of the limit is spared, so a small request is never evicted.
func (t *Table) enforceMemoryLimit() {
	limit := t.options.MaxHeldBytes
	// A caller waits for another's scan only if the reservations outrun it by an eighth of the limit.
	if heldBytes := t.GetHeldBytes(); heldBytes > limit/8*9 {
		t.evictionMutex.Lock()
	} else if heldBytes <= limit || !t.evictionMutex.TryLock() {
		return
	}
	defer t.evictionMutex.Unlock()
	if t.GetHeldBytes() <= limit {
		return
	}
	candidates := t.listCandidates()
	sparedBytes := limit / 2 / max(1, len(candidates))
	for index := range candidates {
		c := &candidates[index]
		c.score *= float64(max(0, c.heldBytes-sparedBytes)) / math.Pow10(2*c.Level)
	}
	t.evictCandidates("memory", candidates, func() bool { return t.GetHeldBytes() > limit/8*7 })
}

// removeSpared drops the best protected candidates: those of level 1 until the dropped ones have half of limitBytes,
// those of level 2 until three quarters, and so on. The rest stays open to new connections, which are all anonymous.
func removeSpared(candidates []candidate, limitBytes int) []candidate {
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Or(b.Level-a.Level, a.Ordinal-b.Ordinal) })
	openBytes := limitBytes
	for index, c := range candidates {
		openBytes -= c.footprintBytes
		if openBytes < limitBytes>>c.Level {
			return candidates[index:]
		}
	}
	return nil
}

// enforceConnectionLimit evicts one connection in 32, which amortizes the scan. It ranks those that are not spared by
// their idle time multiplied by the connections of their source, so a flood mostly evicts its own.
func (t *Table) enforceConnectionLimit() {
	limit := t.options.MaxConnections
	if !t.exceedsConnections(limit) {
		return
	}
	t.evictionMutex.Lock()
	defer t.evictionMutex.Unlock()
	if !t.exceedsConnections(limit) {
		return
	}
	candidates := removeSpared(t.listCandidates(), limit*connectionBytes)
	sourceCounts := map[netip.Prefix]int{}
	for _, c := range candidates {
		sourceCounts[c.entry.source]++
	}
	for index := range candidates {
		candidates[index].score *= float64(sourceCounts[candidates[index].entry.source])
	}
	t.evictCandidates("connections", candidates, func() bool { return t.exceedsConnections(limit - limit/32) })
}

// exceedsConnections reports whether the entries are more than count, or need more memory than count typical ones.
func (t *Table) exceedsConnections(count int) bool {
	return t.footprintBytes.Load() > int64(count)*connectionBytes || t.CountEntries() > count
}

func (t *Table) evictCandidates(limitName string, candidates []candidate, isOverTarget func() bool) {
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.score, a.score) })
	for _, c := range candidates {
		if c.score == 0 || !isOverTarget() {
			return
		}
		if t.options.OnEviction != nil {
			t.options.OnEviction(limitName)
		}
		c.entry.evict()
	}
}
