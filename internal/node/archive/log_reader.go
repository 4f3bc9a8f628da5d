package archive

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"arbiter/internal/node/storage"
	"arbiter/internal/node/storage/record"
	"arbiter/protocol"
)

// maxPrefetchSize bounds the segments that are downloaded ahead of the replay.
const maxPrefetchSize = 2 * maxSegmentSize

// These errors mean that the archive is not one complete history.
var (
	ErrGap  = errors.New("the archive has a gap")
	ErrFork = errors.New("the archive has a fork")
)

// Machine is a state to which a reader applies committed entries.
type Machine interface {
	GetClusterID() protocol.Hash
	GetPosition() storage.Position
	ApplyEntry(entry *raftpb.Entry) error
}

type appliedEntry struct {
	entryID
	stateHash protocol.Hash
}

// logReader applies the segments of one cluster in the order of their first entries.
type logReader struct {
	cluster clusterStore
	machine Machine
	// endIndex is the last entry that any object names.
	endIndex, untilIndex uint64
	// recent holds consecutive applied entries up to the last one, from which on later segments can overlap.
	recent []appliedEntry
	report Report
	// confirmedIndex is the last entry after which a segment has the replay's state hash.
	confirmedIndex uint64
	// disputedSegments have another one after later entries, up to disputedIndex. mismatch is the error for the first.
	disputedSegments []string
	disputedIndex    uint64
	mismatch         error
}

// segment is a download. The other fields are valid once done is closed.
type segment struct {
	object
	done    chan struct{}
	header  head
	entries []*raftpb.Entry
	err     error
}

// getWeight keeps small segments to a few times requestCount.
func (s *segment) getWeight() int64 {
	return min(max(s.size, maxPrefetchSize/(4*requestCount)), maxPrefetchSize)
}

func (r *logReader) applySegments(ctx context.Context) error {
	objects, _, err := r.cluster.listDirectory(ctx, logDirectory)
	if err != nil {
		return err
	}
	for _, listed := range objects {
		r.endIndex = max(r.endIndex, listed.lastIndex)
	}
	objects = slices.DeleteFunc(objects, func(o object) bool {
		return o.lastIndex <= r.report.SnapshotIndex || o.firstIndex > r.untilIndex
	})
	ctx, cancel := context.WithCancel(ctx)
	var downloads sync.WaitGroup
	defer downloads.Wait()
	defer cancel()
	memory := semaphore.NewWeighted(maxPrefetchSize)
	segments := make(chan *segment, len(objects))
	downloads.Go(func() {
		defer close(segments)
		for _, listed := range objects {
			next := &segment{object: listed, done: make(chan struct{})}
			if memory.Acquire(ctx, next.getWeight()) != nil {
				return
			}
			segments <- next
			downloads.Go(func() {
				defer close(next.done)
				next.err = next.download(ctx, r.cluster)
			})
		}
	})
	for next := range segments {
		<-next.done
		if errors.Is(next.err, record.ErrDamaged) {
			r.report.DamagedObjects = append(r.report.DamagedObjects, next.key)
		} else if next.err != nil {
			return fmt.Errorf("read %s: %w", next.key, next.err)
		} else if err := r.applySegment(next); err != nil {
			return cmp.Or(r.mismatch, err)
		}
		memory.Release(next.getWeight())
	}
	if err := cmp.Or(ctx.Err(), r.mismatch); err != nil {
		return err
	}
	if expected := min(r.endIndex, r.untilIndex); r.report.Last.Index < expected {
		return r.newGapError(expected)
	}
	r.report.OmittedEntryCount = r.endIndex - r.report.Last.Index
	return nil
}

func (s *segment) download(ctx context.Context, cluster clusterStore) error {
	content, err := cluster.openObject(ctx, s.key)
	if err != nil {
		return err
	}
	defer content.Close()
	input := bufio.NewReader(content)
	if s.header, err = decodeHead(input, cluster.clusterID); err != nil {
		return err
	}
	if s.key != formatSegmentKey(s.header.Previous.Index+1, s.header.Last) || s.firstIndex > s.lastIndex {
		return fmt.Errorf("%w: the content differs from the key", record.ErrDamaged)
	}
	for index := s.firstIndex; index <= s.lastIndex; index++ {
		encoded, err := record.Read(input)
		if err != nil {
			return err
		}
		entry := new(raftpb.Entry)
		if proto.Unmarshal(encoded, entry) != nil || entry.GetIndex() != index {
			return fmt.Errorf("%w: the record of entry %d has other content", record.ErrDamaged, index)
		}
		s.entries = append(s.entries, entry)
	}
	return nil
}

func (r *logReader) newGapError(lastMissingIndex uint64) error {
	damage := ""
	if len(r.report.DamagedObjects) > 0 {
		damage = fmt.Sprintf(", and %v are damaged", r.report.DamagedObjects)
	}
	return fmt.Errorf("%w: entries %d to %d are missing%s; --until-index %d restores the entries before them",
		ErrGap, r.report.Last.Index+1, lastMissingIndex, damage, r.report.Last.Index)
}

func (r *logReader) applySegment(s *segment) error {
	previous := s.header.Previous
	if previous.Index > r.report.Last.Index {
		return r.newGapError(previous.Index)
	}
	newForkError := func(index, lastCommonIndex uint64) error {
		return fmt.Errorf("%w: %s differs from the other objects at entry %d; --until-index %d restores the entries "+
			"before that", ErrFork, s.key, index, max(lastCommonIndex, r.report.SnapshotIndex))
	}
	if known := r.findRecent(previous.Index); known != nil {
		if known.conflictsWith(previous) {
			return newForkError(previous.Index, previous.Index-1)
		}
		r.recent = r.recent[previous.Index-r.recent[0].Index:]
	}
	for _, entry := range s.entries {
		id := identifyEntry(entry)
		if id.Index > r.untilIndex {
			return nil
		}
		if known := r.findRecent(id.Index); known != nil && known.conflictsWith(id) {
			return newForkError(id.Index, id.Index-1)
		}
		if id.Index <= r.report.Last.Index {
			continue
		}
		if err := r.machine.ApplyEntry(entry); err != nil {
			return fmt.Errorf("apply entry %d: %w", id.Index, err)
		}
		r.report.Last, r.report.LastWrittenAt = r.machine.GetPosition(), s.header.WrittenAt
		r.recent = append(r.recent, appliedEntry{id, r.report.Last.StateHash})
	}
	// Hashes are chained, so an equal one confirms the replay up to its entry. The writer of a different one had a
	// diverged state then, which does not affect its log.
	switch hash := s.header.StateHash; {
	case hash == (protocol.Hash{}):
	case hash != r.findRecent(s.lastIndex).stateHash:
		if s.lastIndex <= r.confirmedIndex {
			r.report.DivergedSegments = append(r.report.DivergedSegments, s.key)
		} else {
			r.disputedSegments, r.disputedIndex = append(r.disputedSegments, s.key), max(r.disputedIndex, s.lastIndex)
			r.mismatch = cmp.Or(r.mismatch, newForkError(s.lastIndex, previous.Index))
		}
		return nil
	default:
		r.confirmHash(s.lastIndex)
	}
	if s.header.Certificate.Epoch > r.report.Certificate.Epoch {
		r.report.Certificate = s.header.Certificate
	}
	return nil
}

func (r *logReader) confirmHash(index uint64) {
	if r.confirmedIndex = max(r.confirmedIndex, index); r.confirmedIndex >= r.disputedIndex {
		r.report.DivergedSegments = append(r.report.DivergedSegments, r.disputedSegments...)
		r.disputedSegments, r.mismatch = nil, nil
	}
}

// findRecent returns nil if the entry precedes recent, or has not been applied.
func (r *logReader) findRecent(index uint64) *appliedEntry {
	if first := r.recent[0].Index; index >= first && index <= r.report.Last.Index {
		return &r.recent[index-first]
	}
	return nil
}
