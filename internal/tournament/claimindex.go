package tournament

import (
	"hash/maphash"

	"arbiter/protocol"
)

// indexShardCount bounds the work of one resize to a small part of the claims.
const indexShardCount = 256

// claimIndex finds claims by ID. It is a hash table with linear probing that stores only pointers, because a claim
// holds its own key: a million claims take 16 MB, and at least twice that in a Go map.
type claimIndex struct {
	// seed is private to the process, so a proposer can't choose IDs that collide.
	seed   maphash.Seed
	shards [indexShardCount]indexShard
}

type indexShard struct {
	// slots is empty, or its length is a power of two and at least a quarter of it is nil.
	slots []*claim
	count int
}

func newClaimIndex() claimIndex { return claimIndex{seed: maphash.MakeSeed()} }

// locate returns the shard of an ID, and the slot at which its probe sequence starts.
func (x *claimIndex) locate(id protocol.Hash) (*indexShard, int) {
	hash := maphash.Bytes(x.seed, id[:])
	shard := &x.shards[hash%indexShardCount]
	return shard, shard.wrap(int(hash / indexShardCount))
}

func (s *indexShard) wrap(index int) int { return index & (len(s.slots) - 1) }

// findSlot returns the slot that has the ID, or else the first free one from start. slots must not be empty.
func (s *indexShard) findSlot(start int, id protocol.Hash) int {
	index := start
	for s.slots[index] != nil && s.slots[index].id != id {
		index = s.wrap(index + 1)
	}
	return index
}

func (x *claimIndex) getClaim(id protocol.Hash) *claim {
	shard, start := x.locate(id)
	if shard.count == 0 {
		return nil
	}
	return shard.slots[shard.findSlot(start, id)]
}

// setClaim adds c, or replaces the claim with the same ID.
func (x *claimIndex) setClaim(c *claim) {
	shard, start := x.locate(c.id)
	if 4*(shard.count+1) > 3*len(shard.slots) {
		x.growShard(shard)
		_, start = x.locate(c.id)
	}
	index := shard.findSlot(start, c.id)
	if shard.slots[index] == nil {
		shard.count++
	}
	shard.slots[index] = c
}

func (x *claimIndex) growShard(shard *indexShard) {
	const minSlotCount = 4
	previous := shard.slots
	*shard = indexShard{slots: make([]*claim, max(minSlotCount, 2*len(previous)))}
	for _, c := range previous {
		if c != nil {
			x.setClaim(c)
		}
	}
}

// deleteClaim removes c, and reports whether the index held that instance.
func (x *claimIndex) deleteClaim(c *claim) bool {
	if x.getClaim(c.id) != c {
		return false
	}
	shard, start := x.locate(c.id)
	free := shard.findSlot(start, c.id)
	// A later claim moves into the free slot if its probe sequence passes through that slot.
	for index := shard.wrap(free + 1); shard.slots[index] != nil; index = shard.wrap(index + 1) {
		_, home := x.locate(shard.slots[index].id)
		if shard.wrap(index-home) >= shard.wrap(index-free) {
			shard.slots[free] = shard.slots[index]
			free = index
		}
	}
	shard.slots[free] = nil
	shard.count--
	if shard.count == 0 {
		shard.slots = nil
	}
	return true
}
