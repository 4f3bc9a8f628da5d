// Package mirror keeps an agent's copy of the pending claims. It takes every status from the arbiter's events and
// derives no rule itself.
package mirror

import (
	"iter"
	"math"
	"slices"

	"arbiter/protocol"
)

// Claim is a pending claim without its checkpoints.
type Claim struct {
	ID, Parent protocol.Hash
	DeadlineMs protocol.Uint64
	IsProven   bool
	// Backers can contain duplicates and eliminated identities.
	Backers []protocol.Address

	hasEnded bool
}

// tournament holds the children of one claim, oldest first. Ended claims stay until they are the majority.
type tournament struct {
	claims       []*Claim
	pendingCount int
	// deadlineMs is the earliest deadline in claims.
	deadlineMs protocol.Uint64
}

// Tree is the pending state after a prefix of the events. Each event costs amortized constant time per claim that
// it names. A Tree is not safe for concurrent use.
type Tree struct {
	// EventCount is the number of the last applied event.
	EventCount protocol.Uint64
	// NowMs is an arbiter time before which no event is missing.
	NowMs         protocol.Uint64
	SealedEpoch   protocol.Uint64
	ResolvedEpoch protocol.Uint64

	seals       map[protocol.Uint64]protocol.Hash
	claims      map[protocol.Hash]*Claim
	tournaments map[protocol.Hash]*tournament
	// eliminated grows by one address per bond that is forfeited while the tree exists.
	eliminated map[protocol.Address]bool
}

// NewTree returns a tree without seals or claims at the position of a summary.
func NewTree(summary protocol.Summary) *Tree {
	return &Tree{
		EventCount: summary.EventCount, NowMs: summary.NowMs, SealedEpoch: summary.SealedEpoch,
		ResolvedEpoch: summary.ResolvedEpoch,
		seals:         map[protocol.Uint64]protocol.Hash{},
		claims:        map[protocol.Hash]*Claim{},
		tournaments:   map[protocol.Hash]*tournament{},
		eliminated:    map[protocol.Address]bool{},
	}
}

// ApplyEvent applies event number EventCount + 1. The tree may already contain the event's effect.
func (t *Tree) ApplyEvent(event *protocol.Event) {
	t.EventCount, t.NowMs = event.Number, max(t.NowMs, event.TimeMs)
	switch event.Kind {
	case protocol.EventSealed:
		t.SealedEpoch, t.seals[event.Epoch] = event.Epoch, event.InputsRoot
	case protocol.EventProposed:
		claim := t.addClaim(event.ClaimID, event.Parent, event.DeadlineMs)
		claim.Backers = append(claim.Backers, event.Account)
	case protocol.EventProven:
		if claim := t.claims[event.ClaimID]; claim != nil {
			claim.IsProven = true
		}
	case protocol.EventEliminated:
		t.eliminated[event.Account] = true
	case protocol.EventRemoved:
		for _, id := range event.ClaimIDs {
			t.removeClaim(id)
		}
	case protocol.EventResolved:
		t.ResolvedEpoch = event.Epoch
		delete(t.seals, event.Epoch)
		t.removeClaim(event.ClaimID)
	case protocol.EventDeposited, protocol.EventPaid:
	}
}

// AdvanceTime moves NowMs to a time at which the arbiter had eventCount events, if the tree has them all.
func (t *Tree) AdvanceTime(nowMs, eventCount protocol.Uint64) {
	if t.EventCount >= eventCount {
		t.NowMs = max(t.NowMs, nowMs)
	}
}

// addClaim returns the pending claim with an ID, after adding it if there is none.
func (t *Tree) addClaim(id, parent protocol.Hash, deadlineMs protocol.Uint64) *Claim {
	if claim := t.claims[id]; claim != nil {
		return claim
	}
	siblings := t.tournaments[parent]
	if siblings == nil {
		siblings = &tournament{deadlineMs: deadlineMs}
		t.tournaments[parent] = siblings
	}
	claim := &Claim{ID: id, Parent: parent, DeadlineMs: deadlineMs}
	t.claims[id] = claim
	siblings.claims = append(siblings.claims, claim)
	siblings.pendingCount++
	siblings.deadlineMs = min(siblings.deadlineMs, deadlineMs)
	return claim
}

func (t *Tree) removeClaim(id protocol.Hash) {
	claim := t.claims[id]
	if claim == nil {
		return
	}
	delete(t.claims, id)
	claim.hasEnded = true
	siblings := t.tournaments[claim.Parent]
	siblings.pendingCount--
	switch {
	case siblings.pendingCount == 0:
		delete(t.tournaments, claim.Parent)
	case 2*siblings.pendingCount <= len(siblings.claims):
		siblings.claims = slices.DeleteFunc(siblings.claims, func(c *Claim) bool { return c.hasEnded })
		siblings.deadlineMs = math.MaxUint64
		for _, sibling := range siblings.claims {
			siblings.deadlineMs = min(siblings.deadlineMs, sibling.DeadlineMs)
		}
	}
}

// FindClaim returns the pending claim with an ID, or nil.
func (t *Tree) FindClaim(id protocol.Hash) *Claim { return t.claims[id] }

// GetSeal returns the inputs root of a sealed, unresolved epoch.
func (t *Tree) GetSeal(epoch protocol.Uint64) protocol.Hash { return t.seals[epoch] }

// IsEliminated reports whether an address in Claim.Backers has been eliminated.
func (t *Tree) IsEliminated(address protocol.Address) bool { return t.eliminated[address] }

// ScanChildren yields the pending children of a claim.
func (t *Tree) ScanChildren(parent protocol.Hash) iter.Seq[*Claim] {
	return func(yield func(*Claim) bool) {
		if children := t.tournaments[parent]; children != nil {
			for _, child := range children.claims {
				if !child.hasEnded && !yield(child) {
					return
				}
			}
		}
	}
}

// GetEarliestDeadline returns a lower bound of the deadlines of a claim's pending children, which is exact for an
// only child. It returns false if there are none.
func (t *Tree) GetEarliestDeadline(parent protocol.Hash) (protocol.Uint64, bool) {
	if children := t.tournaments[parent]; children != nil {
		return children.deadlineMs, true
	}
	return 0, false
}
