package tournament

import (
	"iter"
	"slices"

	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

// claimStatus is the index of a protocol.ClaimStatus in claimStatuses, and its stored form.
type claimStatus uint8

const (
	statusPending claimStatus = iota
	statusResolved
	statusFaulty
	statusCancelled
	statusOrphaned
)

var claimStatuses = [...]protocol.ClaimStatus{
	protocol.StatusPending, protocol.StatusResolved, protocol.StatusFaulty, protocol.StatusCancelled,
	protocol.StatusOrphaned,
}

func (s *claimStatus) visitFields(c *codec.Codec) {
	visitEnum(c, s, statusPending, statusResolved, statusFaulty, statusCancelled, statusOrphaned)
}

// claimFields and claimFlags are what a claim in memory and its stored record share.
// They are two types so that a claim needs no padding.
type claimFields struct {
	id protocol.Hash
	// sequence is that of the proposal that created the claim. A claim that is proposed again gets a new one.
	sequence protocol.Uint64
	epoch    protocol.Uint64
	// The two deadlines are equal if there were no vanguards when the claim was created.
	deadlineMs, fallbackDeadlineMs protocol.Uint64
	root                           protocol.Hash
}

type claimFlags struct {
	status               claimStatus
	isProven, isEndorsed bool
}

func (f *claimFlags) isPending() bool { return f.status == statusPending }

// claimRecord is the stored form of a claim.
type claimRecord struct {
	claimFlags
	claimFields
	parentID protocol.Hash
	// creator is backer 0, whose signed proposal is in tableBody.
	creator protocol.Address
}

// visitFields omits the last two fields unless vanguards affect them, so a version 1 record is a version 2 record.
func (r *claimRecord) visitFields(c *codec.Codec) {
	r.status.visitFields(c)
	visitNumbers(c, &r.sequence, &r.epoch, &r.deadlineMs)
	visitBytes(c, r.id[:], r.parentID[:], r.root[:], r.creator[:])
	c.Bool(&r.isProven)
	hasVanguardFields := r.isEndorsed || r.fallbackDeadlineMs != r.deadlineMs
	if c.IsDecoding() {
		hasVanguardFields = c.HasRemaining()
		r.fallbackDeadlineMs = r.deadlineMs
		r.isEndorsed = false
	}
	if hasVanguardFields {
		visitNumbers(c, &r.fallbackDeadlineMs)
		c.Bool(&r.isEndorsed)
	}
}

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

// claim is a node of the pending tree, or an ended claim in the garbage queue. It takes 128 bytes, and a flood
// creates a million.
type claim struct {
	// parent is kept for its ID until the claim leaves the garbage queue.
	parent  *claim
	creator *account
	// links is nil while the claim has one backer and has had no child, as most claims of a flood.
	links *claimLinks
	// backerCount counts the uneliminated backers of a pending claim.
	backerCount int32
	// isEvidence is set if an elimination cites the claim.
	isEvidence bool
	claimFlags
	claimFields
}

type claimLinks struct {
	children claimSet
	// endorsedChildren is in deadline order. Its first entry is pending and endorsed; later ones may no longer be.
	endorsedChildren []*claim
	// furtherBackers is in the order of the claim's keys in tablePending, so it keeps eliminated accounts.
	// Once the claim has ended, only its length is meaningful.
	furtherBackers   []*account
	furtherBackerSet map[*account]struct{}
}

// noLinks is never modified.
var noLinks claimLinks

// getLinks returns the claim's links for reading.
func (c *claim) getLinks() *claimLinks {
	if c.links == nil {
		return &noLinks
	}
	return c.links
}

// ensureLinks returns the claim's links for writing.
func (c *claim) ensureLinks() *claimLinks {
	if c.links == nil {
		c.links = new(claimLinks)
	}
	return c.links
}

func (c *claim) getChildren() *claimSet { return &c.getLinks().children }

func (c *claim) toRecord() claimRecord {
	return claimRecord{
		claimFlags: c.claimFlags, claimFields: c.claimFields, parentID: c.parent.id, creator: c.creator.address,
	}
}

// countAllBackers includes the eliminated backers.
func (c *claim) countAllBackers() int { return 1 + len(c.getLinks().furtherBackers) }

// scanBackers yields the uneliminated backers from an index on, with their indexes.
func (c *claim) scanBackers(from protocol.Uint64) iter.Seq2[protocol.Uint64, *account] {
	return func(yield func(protocol.Uint64, *account) bool) {
		for index := from; index < protocol.Uint64(c.countAllBackers()); index++ {
			backer := c.creator
			if index > 0 {
				backer = c.links.furtherBackers[index-1]
			}
			if !backer.isEliminated && !yield(index, backer) {
				return
			}
		}
	}
}

func (c *claim) hasBacker(backer *account) bool {
	if c.creator == backer {
		return true
	}
	_, found := c.getLinks().furtherBackerSet[backer]
	return found
}

func (c *claim) addBacker(backer *account) {
	if c.creator == nil {
		c.creator = backer
		return
	}
	links := c.ensureLinks()
	if links.furtherBackerSet == nil {
		links.furtherBackerSet = map[*account]struct{}{}
	}
	links.furtherBackers = append(links.furtherBackers, backer)
	links.furtherBackerSet[backer] = struct{}{}
}

// findOtherChildren returns the pending children of c except one.
func (c *claim) findOtherChildren(excluded *claim) []*claim {
	children := slices.Collect(filterPending(c.getChildren().entries))
	return slices.DeleteFunc(children, func(child *claim) bool { return child == excluded })
}
