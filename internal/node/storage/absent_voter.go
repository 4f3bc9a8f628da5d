package storage

import "arbiter/internal/node/storage/raftlog"

// The replay of an entry or of a write counts as this many bytes toward Retention.AbsentVoterFraction, unless the log
// is larger. Small commands are bound by their writes, and an entry also takes memory.
const (
	entryWeight = 4 << 10
	writeWeight = 512
)

// RetainEntriesForAbsentVoter is RetainEntriesAfter within the limit of Retention.AbsentVoterFraction.
func (s *Store) RetainEntriesForAbsentVoter(index uint64) { s.absentVoterIndex.Store(index) }

// limitForAbsentVoter returns the last entry up to index that may be compacted. It must be called in every pass.
func (m *maintainer) limitForAbsentVoter(index uint64) uint64 {
	if current := m.absentVoterIndex.Load(); current != m.absentIndex {
		m.absentIndex, m.absentWriteCount = current, m.writeCount
	}
	if m.absentIndex == 0 || m.absentIndex >= index {
		return index
	}
	stateSize := m.db.pebble.Metrics().Total().TablesSize + int64(m.keptSegmentCount)*raftlog.SegmentSize
	segmentCount := m.Log.CountSegmentsAfter(m.absentIndex)
	replayWeight := max(segmentCount*raftlog.SegmentSize, (index-m.absentIndex)*entryWeight,
		(m.writeCount-m.absentWriteCount)*writeWeight)
	if segmentCount > m.segmentLimit || float64(replayWeight) > float64(stateSize)*m.retention.AbsentVoterFraction {
		return index
	}
	return m.absentIndex
}
