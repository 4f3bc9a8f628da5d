package tournament

import (
	"cmp"
	"iter"
	"slices"

	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

// claimRecord is the stored part of a claim.
type claimRecord struct {
	status protocol.ClaimStatus
	// sequence is that of the proposal that created the claim. A claim that is proposed again gets a new one.
	sequence           protocol.Uint64
	epoch, deadlineMs  protocol.Uint64
	id, parentID, root protocol.Hash
	// creator is backer 0, whose signed proposal is in tableBody.
	creator  protocol.Address
	isProven bool
}

func (r *claimRecord) visitFields(c *codec.Codec) {
	visitStatus(c, &r.status)
	visitNumbers(c, &r.sequence, &r.epoch, &r.deadlineMs)
	visitBytes(c, r.id[:], r.parentID[:], r.root[:], r.creator[:])
	visitBool(c, &r.isProven)
}

func (r *claimRecord) isPending() bool { return r.status == protocol.StatusPending }

// backerRecord holds the fields in which a further backer's proposal differs from the creator's.
type backerRecord struct {
	address   protocol.Address
	nonce     protocol.Uint64
	signature protocol.Signature
}

func (r *backerRecord) visitFields(c *codec.Codec) {
	visitBytes(c, r.address[:], r.signature[:])
	visitNumbers(c, &r.nonce)
}

// claim is a node of the pending tree, or an ended claim in the garbage queue.
type claim struct {
	claimRecord
	// parent is set while the claim is pending.
	parent   *claim
	children claimSet
	// backers is indexed like the claim's keys in tablePending, so it keeps eliminated accounts.
	// Once the claim has ended, only its length is meaningful.
	backers []*account
	// furtherBackers holds backers[1:]. Most claims have one backer and no map.
	furtherBackers map[*account]struct{}
	// backerCount counts the uneliminated backers of a pending claim.
	backerCount int32
	// isEvidence is set if an elimination cites the claim.
	isEvidence bool
}

func (c *claim) hasBacker(backer *account) bool {
	_, found := c.furtherBackers[backer]
	return found || c.backers[0] == backer
}

func (c *claim) addBacker(backer *account) {
	if len(c.backers) == 1 {
		c.furtherBackers = map[*account]struct{}{}
	}
	if c.backers = append(c.backers, backer); len(c.backers) > 1 {
		c.furtherBackers[backer] = struct{}{}
	}
	if !backer.isEliminated {
		c.backerCount++
		backer.addProposal(c)
	}
}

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
	switch s.count--; {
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
