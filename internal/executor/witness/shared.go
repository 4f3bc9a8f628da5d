package witness

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

// idleWitnessTimeout keeps a witness from one task of a proof until the next.
const idleWitnessTimeout = 2 * time.Second

// sharedWitnesses lets the concurrent tasks of a segment obtain its witness once.
type sharedWitnesses struct {
	// mutex guards entries, and each one's users and timer.
	mutex sync.Mutex
	// entries is in the order of the last release.
	entries []*sharedWitness
}

// sharedKey keeps guests apart, so that no task of the deployment waits for a background download.
type sharedKey struct {
	epoch, segment protocol.Uint64
	inputsRoot     protocol.Hash
	isBackground   bool
}

type sharedWitness struct {
	key       sharedKey
	userCount int
	timer     *time.Timer
	// lock holds a value while a user reads or replaces witness. That includes the time to obtain it.
	lock    chan struct{}
	witness *chain.Witness
}

func (s *sharedWitnesses) acquireEntry(key sharedKey) *sharedWitness {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.entries, func(entry *sharedWitness) bool { return entry.key == key })
	if index < 0 {
		index = len(s.entries)
		s.entries = append(s.entries, &sharedWitness{key: key, lock: make(chan struct{}, 1)})
	}
	entry := s.entries[index]
	if entry.timer != nil {
		entry.timer.Stop()
	}
	entry.userCount++
	return entry
}

func (s *sharedWitnesses) releaseEntry(entry *sharedWitness, maxIdleCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry.userCount--; entry.userCount > 0 {
		return
	}
	s.deleteIdleEntry(entry)
	s.entries = append(s.entries, entry)
	entry.timer = time.AfterFunc(idleWitnessTimeout, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.deleteIdleEntry(entry)
	})
	idle := slices.DeleteFunc(slices.Clone(s.entries), func(other *sharedWitness) bool { return other.userCount > 0 })
	for _, oldest := range idle[:max(0, len(idle)-maxIdleCount)] {
		oldest.timer.Stop()
		s.deleteIdleEntry(oldest)
	}
}

func (s *sharedWitnesses) deleteIdleEntry(entry *sharedWitness) {
	if entry.userCount == 0 {
		s.entries = slices.DeleteFunc(s.entries, func(other *sharedWitness) bool { return other == entry })
	}
}

// ListWitnesses yields a witness, or an error, from each origin in turn: the one that another task of the segment has
// obtained, the cache, whichever nodes answer, and each node alone. The caller stops at the first that it can verify,
// so one honest node suffices. It must not modify a witness.
func (s *Source) ListWitnesses(ctx context.Context, request Request) iter.Seq2[*chain.Witness, error] {
	return func(yield func(*chain.Witness, error) bool) {
		key := sharedKey{request.Epoch, request.Segment, request.InputsRoot, request.IsBackground}
		entry := s.shared.acquireEntry(key)
		defer s.shared.releaseEntry(entry, s.options.SlotCount)
		select {
		case entry.lock <- struct{}{}:
		case <-ctx.Done():
			yield(nil, ctx.Err())
			return
		}
		unlock := sync.OnceFunc(func() { <-entry.lock })
		defer unlock()
		shared, blockCount := entry.witness, cmp.Or(request.BlockCount, int(s.options.Domain.BlocksPerSegment))
		if shared != nil && len(shared.Bodies) >= blockCount {
			unlock()
			if !yield(shared, nil) {
				return
			}
		}
		isFirst := shared == nil || len(shared.Bodies) < blockCount
		for witness, err := range s.listOrigins(ctx, request) {
			if err == nil && isFirst {
				entry.witness, isFirst = witness, false
				unlock()
			} else if err == nil {
				entry.replaceWitness(witness)
			}
			if !yield(witness, err) {
				return
			}
		}
	}
}

// replaceWitness offers later tasks a witness in place of one that has failed, unless another is being obtained.
func (e *sharedWitness) replaceWitness(witness *chain.Witness) {
	select {
	case e.lock <- struct{}{}:
		e.witness = witness
		<-e.lock
	default:
	}
}
