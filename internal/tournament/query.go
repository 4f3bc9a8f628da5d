package tournament

import (
	"cmp"

	"arbiter/protocol"
)

// maxScannedClaims bounds the work for one page of tournaments.
const maxScannedClaims = 32 << 10

// findRemovedClaim returns the latest record of a claim that is in memory or has a tombstone, or nil.
func (m *Machine) findRemovedClaim(id protocol.Hash) *claimRecord {
	if c := m.claims.getClaim(id); c != nil {
		return new(c.toRecord())
	}
	// An instance that is collected after its epoch has resolved writes no tombstone. A tombstone of a resolved epoch
	// can therefore belong to an earlier instance.
	tombstone := readRecord(m.store, tableTombstone.makeHashKey(id), (*claimRecord).visitFields)
	if tombstone == nil || tombstone.epoch <= m.header.resolvedEpoch {
		return nil
	}
	return tombstone
}

// findClaimRecord returns the latest record of any known claim, or nil.
func (m *Machine) findClaimRecord(id protocol.Hash) *claimRecord {
	if id == m.domain.GenesisHash {
		genesis := newResolvedClaim(m.archive.GetRoot(0))
		return &claimRecord{claimFlags: genesis.claimFlags, claimFields: genesis.claimFields}
	}
	permanent := readRecord(m.store, tableClaim.makeHashKey(id), (*claimRecord).visitFields)
	if permanent != nil && permanent.status == statusResolved {
		return permanent
	}
	record := cmp.Or(m.findRemovedClaim(id), permanent)
	if record != nil && m.isConvictionVoided(record) {
		record.status = statusOrphaned
	}
	return record
}

func listBackers(c *claim, from protocol.Uint64, limit int) protocol.Page[protocol.Address] {
	return collectPage(func(yield func(protocol.Uint64, protocol.Address) bool) {
		for index, backer := range c.scanBackers(from) {
			if !yield(index, backer.address) {
				return
			}
		}
	}, limit)
}

// describeFallbackDeadline returns 0 under version 1, as do the replicas that know no later version.
func (m *Machine) describeFallbackDeadline(c *claimFields) protocol.Uint64 {
	if !m.hasVersion2() {
		return 0
	}
	return c.fallbackDeadlineMs
}

func (m *Machine) describeRecord(r *claimRecord) protocol.Claim {
	return protocol.Claim{
		ID: r.id, Parent: r.parentID, Epoch: r.epoch, Root: r.root, Status: claimStatuses[r.status],
		Proven: r.isProven, DeadlineMs: r.deadlineMs,
		Endorsed: r.isEndorsed, FallbackDeadlineMs: m.describeFallbackDeadline(&r.claimFields),
		Backers: []protocol.Address{},
	}
}

func (m *Machine) describeClaim(c *claim) protocol.Claim {
	description := m.describeRecord(new(c.toRecord()))
	description.BackerCount = protocol.Uint64(c.backerCount)
	description.Backers = listBackers(c, 0, protocol.MaxListedBackers).Items
	return description
}

func (m *Machine) describeClaims(claims *claimSet, from protocol.Uint64, limit int) protocol.Page[protocol.Claim] {
	return collectPage(func(yield func(protocol.Uint64, protocol.Claim) bool) {
		for c := range filterPending(claims.getEntriesFrom(from)) {
			if !yield(c.sequence, m.describeClaim(c)) {
				return
			}
		}
	}, limit)
}

// GetClaim returns a claim, or nil if it is unknown. A removed claim is forgotten after its epoch has resolved,
// unless it is the evidence for an elimination.
func (m *Machine) GetClaim(id protocol.Hash) *protocol.Claim {
	if c := m.findPending(id); c != nil {
		return new(m.describeClaim(c))
	}
	if record := m.findClaimRecord(id); record != nil {
		return new(m.describeRecord(record))
	}
	return nil
}

// GetClaims returns the pending claims, or those of one parent, oldest first. A parent precedes its children.
// The cursor is the sequence of the proposal that created a claim.
func (m *Machine) GetClaims(parentID *protocol.Hash, from protocol.Uint64, limit int) protocol.Page[protocol.Claim] {
	if parentID == nil {
		return m.describeClaims(&m.pending, from, limit)
	}
	if parent := m.findParent(*parentID); parent != nil {
		return m.describeClaims(parent.getChildren(), from, limit)
	}
	return m.describeClaims(&claimSet{}, from, limit)
}

// GetBackers returns the backers of a pending claim in the order of their proposals.
func (m *Machine) GetBackers(id protocol.Hash, from protocol.Uint64, limit int) protocol.Page[protocol.Address] {
	c := m.findPending(id)
	if c == nil {
		return protocol.Page[protocol.Address]{Items: []protocol.Address{}}
	}
	return listBackers(c, from, limit)
}

func (m *Machine) describeTournament(parent *claim) protocol.Tournament {
	return protocol.Tournament{
		Parent: parent.id, Epoch: parent.epoch + 1, ClaimCount: protocol.Uint64(parent.getChildren().count),
		Claims: m.describeClaims(parent.getChildren(), 0, protocol.MaxListedClaims).Items,
	}
}

// GetTournament returns the tournament under a pending claim or the last resolved one, or nil for any other parent.
func (m *Machine) GetTournament(parentID protocol.Hash) *protocol.Tournament {
	if parent := m.findParent(parentID); parent != nil {
		return new(m.describeTournament(parent))
	}
	return nil
}

// getResolvedSequence reads the stored record, because m.resolved has no sequence after Open.
func (m *Machine) getResolvedSequence() protocol.Uint64 {
	if record := m.findClaimRecord(m.resolved.id); record != nil {
		return record.sequence
	}
	return 0
}

// GetTournaments returns the tournaments that have a claim, oldest parent first.
// The cursor is the parent's sequence, also after the parent has resolved.
// A page can be short or empty and still have a next page.
func (m *Machine) GetTournaments(from protocol.Uint64, limit int) protocol.Page[protocol.Tournament] {
	candidates := m.pending.getEntriesFrom(from)
	page := collectPage(func(yield func(protocol.Uint64, protocol.Tournament) bool) {
		cursor := m.getResolvedSequence()
		if from <= cursor && m.resolved.getChildren().count > 0 && !yield(cursor, m.describeTournament(m.resolved)) {
			return
		}
		for _, parent := range candidates[:min(len(candidates), maxScannedClaims)] {
			hasTournament := parent.getChildren().count > 0 && parent.isPending()
			if hasTournament && !yield(parent.sequence, m.describeTournament(parent)) {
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
func (m *Machine) GetProposalQuota(
	sender protocol.Address, epoch protocol.Uint64,
) (isExtra bool, remainingExtraCount protocol.Uint64) {
	limit := m.rules.Parameters.MaxExtraProposals
	a := m.accounts[sender]
	if a == nil {
		return false, limit
	}
	// Governance can lower the limit below what an account already has.
	return a.epochCounts[epoch] > 0, limit - min(limit, a.countExtraProposals())
}
