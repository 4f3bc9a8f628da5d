package tournament

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"

	"arbiter/protocol"
)

// claimSet holds pending claims in insertion order. Ended claims are dropped lazily, in amortized constant time.
type claimSet struct {
	// entries may include ended claims, but never as the first entry once each has been noted.
	entries []*claim
	count   int
}

func (s *claimSet) addClaim(c *claim) {
	// A flood fills three sets in step. Random capacities keep one log entry from copying all three.
	const minRandomizedLength = 1 << 14
	if length := len(s.entries); length == cap(s.entries) && length >= minRandomizedLength {
		grown := make([]*claim, length, length+length/8+rand.IntN(length/4))
		copy(grown, s.entries)
		s.entries = grown
	}
	s.entries = append(s.entries, c)
	s.count++
}

// noteEnded records that one claim of the set is no longer pending. It doesn't disturb a running iteration.
func (s *claimSet) noteEnded() {
	const maxEntriesPerClaim = 4
	s.count--
	switch {
	case s.count == 0:
		s.entries = nil
	case len(s.entries) > maxEntriesPerClaim*s.count:
		s.entries = slices.AppendSeq(make([]*claim, 0, s.count), filterPending(s.entries))
	default:
		for !s.entries[0].isPending() {
			s.entries = s.entries[1:]
		}
	}
}

// getOnlyClaim returns the claim of a set that has exactly one, or nil.
func (s *claimSet) getOnlyClaim() *claim {
	if s.count != 1 {
		return nil
	}
	return s.entries[0]
}

// getEntriesFrom returns the entries whose sequence is at least from, for a set that is filled in sequence order.
func (s *claimSet) getEntriesFrom(from protocol.Uint64) []*claim {
	index, _ := slices.BinarySearchFunc(s.entries, from, func(c *claim, sequence protocol.Uint64) int {
		return cmp.Compare(c.sequence, sequence)
	})
	return s.entries[index:]
}

func filterPending(claims []*claim) iter.Seq[*claim] {
	return func(yield func(*claim) bool) {
		for _, c := range claims {
			if c.isPending() && !yield(c) {
				return
			}
		}
	}
}
