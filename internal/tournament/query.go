package tournament

import (
	"iter"

	"arbiter/protocol"
)

// maxScannedClaims bounds the work for one page of tournaments.
const maxScannedClaims = 32 << 10

// findRemovedClaim returns the latest record of a claim that is in memory or has a tombstone, or nil.
func (m *Machine) findRemovedClaim(id protocol.Hash) *claimRecord {
	if c := m.claims[id]; c != nil {
		return &c.claimRecord
	}
	return readRecord(m.store, tableTombstone.makeHashKey(id), (*claimRecord).visitFields)
}

// findClaimRecord returns the latest record of any known claim, or nil.
func (m *Machine) findClaimRecord(id protocol.Hash) *claimRecord {
	if id == m.domain.GenesisHash {
		return &claimRecord{status: protocol.StatusResolved, id: id, root: m.domain.GenesisRoot}
	}
	// A permanent record supersedes the tombstone of an earlier instance.
	if record := readRecord(m.store, tableClaim.makeHashKey(id), (*claimRecord).visitFields); record != nil {
		return record
	}
	return m.findRemovedClaim(id)
}

// scanBackers yields the uneliminated backers from an index on.
func (c *claim) scanBackers(from protocol.Uint64) iter.Seq2[protocol.Uint64, protocol.Address] {
	return func(yield func(protocol.Uint64, protocol.Address) bool) {
		for index := from; index < protocol.Uint64(len(c.backers)); index++ {
			if backer := c.backers[index]; !backer.isEliminated && !yield(index, backer.address) {
				return
			}
		}
	}
}

func describeClaim(c *claim) protocol.Claim {
	return protocol.Claim{
		ID: c.id, Parent: c.parentID, Epoch: c.epoch, Root: c.root, Status: c.status, Proven: c.isProven, DeadlineMs: c.deadlineMs,
		BackerCount: protocol.Uint64(c.backerCount), Backers: collectPage(c.scanBackers(0), protocol.MaxListedBackers).Items,
	}
}

func describeClaims(claims *claimSet, from protocol.Uint64, limit int) protocol.Page[protocol.Claim] {
	return collectPage(func(yield func(protocol.Uint64, protocol.Claim) bool) {
		for c := range filterPending(claims.getEntriesFrom(from)) {
			if !yield(c.sequence, describeClaim(c)) {
				return
			}
		}
	}, limit)
}

// GetClaim returns a claim, or nil if it is unknown. A removed claim is forgotten after its epoch has resolved,
// unless it is the evidence for an elimination.
func (m *Machine) GetClaim(id protocol.Hash) *protocol.Claim {
	if c := m.findPending(id); c != nil {
		return new(describeClaim(c))
	}
	if record := m.findClaimRecord(id); record != nil {
		return new(describeClaim(&claim{claimRecord: *record}))
	}
	return nil
}

// GetClaims returns the pending claims, or those of one parent, oldest first. A parent precedes its children.
// The cursor is the sequence of the proposal that created a claim.
func (m *Machine) GetClaims(parentID *protocol.Hash, from protocol.Uint64, limit int) protocol.Page[protocol.Claim] {
	if parentID == nil {
		return describeClaims(&m.pending, from, limit)
	}
	if parent := m.findParent(*parentID); parent != nil {
		return describeClaims(&parent.children, from, limit)
	}
	return describeClaims(&claimSet{}, from, limit)
}

// GetBackers returns the backers of a pending claim in the order of their proposals.
func (m *Machine) GetBackers(id protocol.Hash, from protocol.Uint64, limit int) protocol.Page[protocol.Address] {
	c := m.findPending(id)
	if c == nil {
		c = new(claim)
	}
	return collectPage(c.scanBackers(from), limit)
}

func describeTournament(parent *claim) protocol.Tournament {
	return protocol.Tournament{
		Parent: parent.id, Epoch: parent.epoch + 1, ClaimCount: protocol.Uint64(parent.children.count),
		Claims: describeClaims(&parent.children, 0, protocol.MaxListedClaims).Items,
	}
}

// GetTournament returns the tournament under a pending claim or the last resolved one, or nil for any other parent.
func (m *Machine) GetTournament(parentID protocol.Hash) *protocol.Tournament {
	if parent := m.findParent(parentID); parent != nil {
		return new(describeTournament(parent))
	}
	return nil
}

// GetTournaments returns the tournaments that have a claim, oldest parent first.
// A page can be short or empty and still have a next page.
func (m *Machine) GetTournaments(from protocol.Uint64, limit int) protocol.Page[protocol.Tournament] {
	candidates := m.pending.getEntriesFrom(from)
	page := collectPage(func(yield func(protocol.Uint64, protocol.Tournament) bool) {
		if from == 0 && m.resolved.children.count > 0 && !yield(0, describeTournament(m.resolved)) {
			return
		}
		for _, parent := range candidates[:min(len(candidates), maxScannedClaims)] {
			if parent.children.count > 0 && parent.isPending() && !yield(parent.sequence, describeTournament(parent)) {
				return
			}
		}
	}, limit)
	if page.Next == nil && len(candidates) > maxScannedClaims {
		page.Next = new(candidates[maxScannedClaims].sequence)
	}
	return page
}

// GetAccount returns an account. An unknown address has the zero state.
func (m *Machine) GetAccount(address protocol.Address) protocol.Account {
	a := m.findAccount(address)
	return protocol.Account{
		Address: address, Balance: a.balance, Version: m.getVersion(a),
		PendingProposals: protocol.Uint64(a.proposals.count), Eliminated: a.isEliminated,
	}
}

// GetAccounts returns the accounts in the order of their first deposits.
func (m *Machine) GetAccounts(from protocol.Uint64, limit int) protocol.Page[protocol.Account] {
	return collectPage(func(yield func(protocol.Uint64, protocol.Account) bool) {
		for key, address := range m.store.Scan(tableAccountIndex.makeKey(from), tableAccountIndex.makeUpperBound()) {
			if !yield(decodeKeyNumber(key), m.GetAccount(protocol.Address(address))) {
				return
			}
		}
	}, limit)
}

// GetChildEpoch returns the epoch of a claim's children, or 0 unless the claim is pending or the last resolved one.
func (m *Machine) GetChildEpoch(parentID protocol.Hash) protocol.Uint64 {
	if parent := m.findParent(parentID); parent != nil {
		return parent.epoch + 1
	}
	return 0
}

// GetProposalQuota reports whether sender's next proposal in epoch would count against maxExtraProposals, and how
// many such proposals sender has left.
func (m *Machine) GetProposalQuota(sender protocol.Address, epoch protocol.Uint64) (isExtra bool, remainingExtraCount protocol.Uint64) {
	a := m.accounts[sender]
	if a == nil {
		return false, m.domain.MaxExtraProposals
	}
	return a.epochCounts[epoch] > 0, m.domain.MaxExtraProposals - a.countExtraProposals()
}
