package tournament

import (
	"cmp"
	"hash/maphash"
	"iter"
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

// claimIndex finds claims by ID. Its keys are 8-byte hashes, which takes less than half the memory of whole IDs.
// The seed is private to the process, so a proposer can't choose IDs that collide.
type claimIndex struct {
	seed   maphash.Seed
	byHash map[uint64]*claim
	// collisions holds each claim whose hash another ID had when it was added. No ID is in both maps.
	collisions map[protocol.Hash]*claim
}

func newClaimIndex() claimIndex {
	return claimIndex{seed: maphash.MakeSeed(), byHash: map[uint64]*claim{}, collisions: map[protocol.Hash]*claim{}}
}

func (x *claimIndex) hashID(id protocol.Hash) uint64 { return maphash.Bytes(x.seed, id[:]) }

func (x *claimIndex) getClaim(id protocol.Hash) *claim {
	if c := x.byHash[x.hashID(id)]; c != nil && c.id == id {
		return c
	}
	return x.collisions[id]
}

// setClaim adds c, or replaces the claim with the same ID.
func (x *claimIndex) setClaim(c *claim) {
	hash := x.hashID(c.id)
	if existing := x.byHash[hash]; existing != nil && existing.id != c.id {
		x.collisions[c.id] = c
		return
	}
	delete(x.collisions, c.id)
	x.byHash[hash] = c
}

// deleteClaim removes c, and reports whether the index held that instance.
func (x *claimIndex) deleteClaim(c *claim) bool {
	switch hash := x.hashID(c.id); c {
	case x.byHash[hash]:
		delete(x.byHash, hash)
	case x.collisions[c.id]:
		delete(x.collisions, c.id)
	default:
		return false
	}
	return true
}
