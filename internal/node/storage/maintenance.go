package storage

import (
	"context"
	"time"
)

const (
	// The state is flushed after this many bytes or this time, which bounds the log replay at a restart.
	flushSize     = 256 << 10
	flushInterval = 30 * time.Second
	// compactionDeleteCount deletions cause a full compaction once writes have subsided.
	compactionDeleteCount = 50_000
	// maxRetainedSegments bounds the log that is kept for a peer which never catches up, to 4 GiB.
	maxRetainedSegments = 256
)

// Retention is how much of the applied log is kept, so that a lagging follower needs no snapshot.
type Retention struct {
	// Interval is the time between maintenance passes.
	Interval time.Duration
	// An entry is kept for PassCount passes, and while it is one of the last EntryCount.
	PassCount, EntryCount int
	// AbsentVoterFraction of the state's size is kept for a voter that is down. The comparison of two states takes time
	// in proportion to their size, and is faster only than a replay of more than that. See journal/catch-up.md.
	AbsentVoterFraction float64
}

// DefaultRetention covers a restart of a follower under load, and half an hour without load.
var DefaultRetention = Retention{
	Interval: time.Second, PassCount: 10, EntryCount: 20_000, AbsentVoterFraction: 1.0 / 16,
}

type maintainer struct {
	*Store
	retention Retention
	// segmentLimit is the number of segments beyond which no log is kept for a peer.
	segmentLimit uint64
	flushedAt    time.Time
	flushedIndex uint64
	// flushedIndexes holds flushedIndex as of each recent pass, oldest first.
	flushedIndexes []uint64
	// sweptSegment is the last segment that reclaimSegments examined.
	sweptSegment uint64
	// keptSegmentCount compacted segments hold bodies of the state.
	keptSegmentCount int
	// writeCount is that of the state at this pass, and absentWriteCount at the first with the present absentIndex.
	writeCount, absentWriteCount, absentIndex uint64
	// scrubKey is where scrub continues, once scrubAt has passed.
	scrubKey []byte
	scrubAt  time.Time
}

// Maintain flushes the state, compacts the log, reclaims disk space and verifies checksums.
// It returns when ctx ends or the store fails.
func (s *Store) Maintain(ctx context.Context, retention Retention) error {
	m := maintainer{Store: s, retention: retention, segmentLimit: maxRetainedSegments}
	ticker := time.NewTicker(retention.Interval)
	defer ticker.Stop()
	passContext, cancelPass := context.WithCancelCause(ctx)
	defer cancelPass(nil)
	defer context.AfterFunc(s.failureContext, func() { cancelPass(context.Cause(s.failureContext)) })()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.failureContext.Done():
		case <-ticker.C:
		}
		if err := s.runUnlessFailed(func() { m.runPass(passContext) }); err != nil {
			return err
		}
	}
}

func (m *maintainer) runPass(ctx context.Context) {
	m.stateMutex.Lock()
	index := m.state.position.Index
	m.writeCount = m.state.writeCount
	isBusy := m.state.writtenSize >= flushSize
	isFlushDue := isBusy || index-m.flushedIndex >= uint64(m.retention.EntryCount) ||
		time.Since(m.flushedAt) >= flushInterval
	isCompactionDue := !isBusy && m.state.deleteCount >= compactionDeleteCount
	if isFlushDue {
		m.state.writtenSize = 0
	}
	if isCompactionDue {
		m.state.deleteCount = 0
	}
	m.stateMutex.Unlock()

	m.Log.TrimCache(m.flushedIndex) // Only a follower that is a whole pass behind still needs those entries.
	if isFlushDue {
		Abort(flushDatabase(ctx, m.db.waitForCommits()))
		m.flushedAt = time.Now()
		m.flushedIndex = index
	}
	m.compactLog()
	m.reclaimSegments(ctx)
	m.Log.CloseReaders()
	m.scrub()
	if isCompactionDue {
		Abort(m.db.waitForCommits().Compact(ctx, []byte{0}, []byte{0xff}, false))
	}
}

// RetainEntriesAfter keeps the entries after index from compaction, until the next call. 0 retains none.
func (s *Store) RetainEntriesAfter(index uint64) { s.retainedIndex.Store(index) }

func (m *maintainer) compactLog() {
	m.readersMutex.Lock()
	isExporting := m.exportCount > 0
	m.readersMutex.Unlock()
	if isExporting && m.Log.CountSegmentsAfter(0) <= m.segmentLimit {
		// The receiver of a snapshot needs the entries after it. One that keeps failing starts exports without end.
		m.flushedIndexes = nil
	}
	index := m.flushedIndex
	retainedIndex := m.retainedIndex.Load()
	if retainedIndex != 0 && m.Log.CountSegmentsAfter(retainedIndex) <= m.segmentLimit {
		index = min(index, retainedIndex)
	}
	index = m.limitForAbsentVoter(index)
	m.flushedIndexes = append(m.flushedIndexes, index)
	if len(m.flushedIndexes) > m.retention.PassCount {
		Abort(m.Log.Compact(min(index, m.flushedIndexes[0]), m.retention.EntryCount))
		m.flushedIndexes = m.flushedIndexes[1:]
	}
}
