package storage

import (
	"bytes"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/internal/node/storage/raftlog"
	"arbiter/internal/wire/codec"
)

const (
	// A compacted segment stays while the state refers to this many of its bytes, so the log takes at most four
	// times the size of the live bodies.
	minLiveSize = raftlog.SegmentSize / 4
	// maxKeptPerPass bounds the work that a pass spends on segments that stay.
	maxKeptPerPass = 1
)

// reclaimSegments deletes compacted segments that are mostly dead, after copying their live bodies into Pebble.
func (m *maintainer) reclaimSegments(ctx context.Context) {
	segments, err := m.Log.ListCompactedSegments()
	Abort(err)
	start, _ := slices.BinarySearch(segments, m.sweptSegment+1)
	var evacuated []uint64
	for examinedCount, segment := range slices.Concat(segments[start:], segments[:start]) {
		if examinedCount-len(evacuated) == maxKeptPerPass {
			break
		}
		m.sweptSegment = segment
		if keys, isSparse := m.listLiveKeys(segment); isSparse {
			Abort(m.Update(func(state *State) { state.inlineSegmentBodies(segment, keys) }))
			evacuated = append(evacuated, segment)
		}
	}
	if len(evacuated) == 0 {
		return
	}
	Abort(flushDatabase(ctx, m.db.waitForCommits()))
	m.waitForReaders()
	for _, segment := range evacuated {
		Abort(m.Log.RemoveSegment(segment))
	}
}

// listLiveKeys returns the keys that refer to a segment, unless they refer to minLiveSize bytes or more.
func (m *maintainer) listLiveKeys(segment uint64) (keys [][]byte, isSparse bool) {
	current := reader{m.db.getReader, m.Log}
	var liveSize uint64
	for _, list := range current.scanStored(newBodiesKey(segment, 0), newBodiesKey(segment+1, 0)) {
		for decoder := codec.NewDecoder(list); decoder.HasRemaining(); {
			var key []byte
			decoder.Elements(&key, 1)
			if size := current.getReferencedSize(key, segment); size > 0 {
				keys = append(keys, bytes.Clone(key))
				liveSize += size
			}
		}
		if liveSize >= minLiveSize {
			return nil, false
		}
	}
	return keys, true
}

// getReferencedSize returns the size of key's body if that is in the segment, and otherwise 0.
func (r *reader) getReferencedSize(key []byte, segment uint64) uint64 {
	if stored := r.getStored(toStateKey(key)); stored != nil && stored[0] == tagReference {
		if source, _ := decodeReference(stored); source.Segment == segment {
			return source.Size
		}
	}
	return 0
}

// inlineSegmentBodies replaces references to a segment by the bodies. The logical state and its hash do not change.
func (s *State) inlineSegmentBodies(segment uint64, keys [][]byte) {
	for _, key := range keys {
		if s.getReferencedSize(key, segment) > 0 {
			setTagged(s.batch, key, tagInline, s.Get(key))
		}
	}
	Abort(s.batch.DeleteRange(newBodiesKey(segment, 0), newBodiesKey(segment+1, 0), pebble.NoSync))
}
