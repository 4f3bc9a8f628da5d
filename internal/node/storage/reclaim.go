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
	// maxInlinedPerUpdate bounds the time for which copying bodies delays the applier, to about 5 ms.
	maxInlinedPerUpdate = 128
)

// reclaimSegments deletes compacted segments that are mostly dead, after copying their live bodies into Pebble.
func (m *maintainer) reclaimSegments(ctx context.Context) {
	segments, err := m.Log.ListCompactedSegments()
	Abort(err)
	start, _ := slices.BinarySearch(segments, m.sweptSegment+1)
	var inlinedSegments []uint64
	for examinedCount, segment := range slices.Concat(segments[start:], segments[:start]) {
		if examinedCount-len(inlinedSegments) == maxKeptPerPass {
			break
		}
		m.sweptSegment = segment
		if keys, isSparse := m.listLiveKeys(segment); isSparse {
			m.inlineSegmentBodies(segment, keys)
			inlinedSegments = append(inlinedSegments, segment)
		}
	}
	m.keptSegmentCount = len(segments) - len(inlinedSegments)
	if len(inlinedSegments) == 0 {
		return
	}
	Abort(flushDatabase(ctx, m.db.waitForCommits()))
	m.waitForReaders()
	for _, segment := range inlinedSegments {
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
func (m *maintainer) inlineSegmentBodies(segment uint64, keys [][]byte) {
	for chunk := range slices.Chunk(keys, maxInlinedPerUpdate) {
		Abort(m.Update(func(state *State) {
			for _, key := range chunk {
				if state.getReferencedSize(key, segment) > 0 {
					setTagged(state.batch, key, tagInline, state.Get(key))
				}
			}
		}))
	}
	// The lists of keys are deleted last, so that a pass after a crash still finds the remaining references.
	Abort(m.Update(func(state *State) {
		Abort(state.batch.DeleteRange(newBodiesKey(segment, 0), newBodiesKey(segment+1, 0), pebble.NoSync))
	}))
}
