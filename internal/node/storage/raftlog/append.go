package raftlog

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/platform/statefile"
)

// HardState returns the state last passed to Stage, or found on disk. Only the appending goroutine may call it.
func (l *Log) HardState() HardState { return l.hardState }

// Stage buffers a hard state and entries for the next Sync. A commit index alone causes no write.
func (l *Log) Stage(state HardState, entries []*raftpb.Entry) {
	// A torn write keeps a prefix, so the term precedes the entries and the commit index follows them.
	if state.Term != l.hardState.Term || state.Vote != l.hardState.Vote {
		l.buffer = newHardStateRecord(HardState{state.Term, state.Vote, l.hardState.Commit}).appendTo(l.buffer)
	}
	l.hardState = state
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryConfChange {
			// Raft requires the holder of a configuration change to know that the previous one has committed.
			previous := HardState{state.Term, state.Vote, min(state.Commit, entry.GetIndex()-1)}
			l.buffer = newHardStateRecord(previous).appendTo(l.buffer)
		}
		start := uint64(len(l.buffer))
		l.buffer = newEntryRecord(entry).appendTo(l.buffer)
		written := Extent{l.activeNumber, l.activeSize + start, uint64(len(l.buffer)) - start}
		l.staged = append(l.staged, location{written, entry.GetTerm(), entry})
	}
	if len(entries) > 0 {
		l.buffer = newHardStateRecord(state).appendTo(l.buffer)
	}
}

// HasStaged reports whether Sync has anything to write.
func (l *Log) HasStaged() bool { return len(l.buffer) > 0 }

// Sync makes everything staged durable, and then readable. After an error the log must be reopened.
func (l *Log) Sync() error {
	if !l.HasStaged() {
		return nil
	}
	if _, err := l.active.WriteAt(l.buffer, int64(l.activeSize)); err != nil {
		return err
	}
	if err := l.active.SyncData(); err != nil {
		return err
	}
	l.activeSize += uint64(len(l.buffer))
	if err := l.recordSyncedSize(); err != nil {
		return err
	}
	l.mutex.Lock()
	for _, added := range l.staged {
		l.addLocation(added.cached.GetIndex(), added)
	}
	l.mutex.Unlock()
	l.buffer = l.buffer[:0]
	l.staged = nil
	if l.activeSize >= SegmentSize {
		return l.startSegment()
	}
	return nil
}

// GetEnd returns the last segment and its synced size. Only the appending goroutine may call it.
func (l *Log) GetEnd() (segment, size uint64) { return l.activeNumber, l.activeSize }

// HasReached reports whether Open found valid records up to an earlier result of GetEnd, or that had been compacted.
func (l *Log) HasReached(segment, size uint64) bool {
	if validSize, isReplayed := l.replayedSizes[segment]; isReplayed {
		return validSize >= size
	}
	return segment < l.activeNumber
}

func (l *Log) startSegment() error {
	file, err := l.fs.Create(l.getSegmentPath(l.activeNumber+1), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	previous := l.active
	l.buffer = logRecord{kind: kindSegmentStart, fields: [3]uint64{l.activeSize}}.appendTo(l.buffer)
	l.buffer = newHardStateRecord(l.hardState).appendTo(l.buffer)
	l.active = file
	l.activeNumber++
	l.activeSize = 0
	if previous != nil {
		if err := previous.Close(); err != nil {
			return err
		}
	}
	if err := statefile.SyncDirectory(l.fs, l.path); err != nil {
		return err
	}
	return l.Sync()
}

func (l *Log) recordSyncedSize() error {
	return l.updateBounds(func(b *logBounds) { b.syncedSegment, b.syncedSize = l.activeNumber, l.activeSize })
}

// updateBounds writes the bounds without syncing them. They survive the process, and reach the disk with the next
// maintenance pass.
func (l *Log) updateBounds(change func(*logBounds)) error {
	l.boundsMutex.Lock()
	defer l.boundsMutex.Unlock()
	change(&l.bounds)
	_, err := l.boundsFile.WriteAt(l.bounds.encode(), 0)
	return err
}
