package tournament

import (
	"slices"

	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

// accountRecord is the stored part of an account.
type accountRecord struct {
	// number is the key in tableAccountIndex. It is 0 until the first deposit.
	number protocol.Uint64
	// baseVersion is the version without the pending proposals, so that adding a proposal doesn't change the record.
	baseVersion  protocol.Uint64
	balance      protocol.Amount
	isEliminated bool
}

func (r *accountRecord) visitFields(c *codec.Codec) {
	visitNumbers(c, &r.number, &r.baseVersion)
	visitAmount(c, &r.balance)
	c.Bool(&r.isEliminated)
}

type account struct {
	accountRecord
	address protocol.Address
	isDirty bool
	// proposals holds the pending claims that the account backs, and epochCounts counts them per epoch.
	proposals   claimSet
	epochCounts map[protocol.Uint64]int
}

func (a *account) addProposal(c *claim) {
	if a.epochCounts == nil {
		a.epochCounts = map[protocol.Uint64]int{}
	}
	a.epochCounts[c.epoch]++
	a.proposals.addClaim(c)
}

// countExtraProposals counts the pending proposals beyond the first of each epoch.
func (a *account) countExtraProposals() protocol.Uint64 {
	return protocol.Uint64(a.proposals.count - len(a.epochCounts))
}

// versionsPerProposal counts the changes that a released proposal has made: its addition and its release.
const versionsPerProposal = 2

func (m *Machine) removeProposal(a *account, c *claim) {
	m.markDirty(a)
	a.baseVersion += versionsPerProposal
	a.proposals.noteEnded()
	m.proposalCount--
	a.epochCounts[c.epoch]--
	if a.epochCounts[c.epoch] == 0 {
		delete(a.epochCounts, c.epoch)
	}
}

// removeAllProposals removes the account from its pending claims.
// It returns those that are left with neither a backer nor a validity proof.
func (m *Machine) removeAllProposals(a *account) []*claim {
	m.markDirty(a)
	unbacked := a.proposals.entries[:0]
	for c := range filterPending(a.proposals.entries) {
		c.backerCount--
		if c.backerCount == 0 && !c.isProven {
			unbacked = append(unbacked, c)
		}
	}
	a.baseVersion += versionsPerProposal * protocol.Uint64(a.proposals.count)
	m.proposalCount -= a.proposals.count
	a.proposals = claimSet{}
	a.epochCounts = nil
	return unbacked
}

func (m *Machine) getVersion(a *account) protocol.Uint64 {
	if a.number == 0 {
		return 0
	}
	return m.header.versionOffset + a.baseVersion + protocol.Uint64(a.proposals.count)
}

// findAccount returns the cached account, or a copy of the stored one. It changes nothing.
func (m *Machine) findAccount(address protocol.Address) *account {
	if cached := m.accounts[address]; cached != nil {
		return cached
	}
	loaded := &account{address: address}
	if data := m.store.Get(makeAccountKey(address)); data != nil {
		decodeRecord(data, (*accountRecord).visitFields, &loaded.accountRecord)
	}
	return loaded
}

// cacheAccount returns an account that stays cached until evictIfIdle.
func (m *Machine) cacheAccount(address protocol.Address) *account {
	a := m.accounts[address]
	if a == nil {
		a = m.findAccount(address)
		m.accounts[address] = a
	}
	return a
}

func (m *Machine) evictIfIdle(a *account) {
	if !a.isDirty && a.proposals.count == 0 {
		delete(m.accounts, a.address)
	}
}

// markDirty caches the account and schedules one write of it for the end of the log entry.
func (m *Machine) markDirty(a *account) {
	if !a.isDirty {
		a.isDirty = true
		m.accounts[a.address] = a
		m.dirtyAccounts = append(m.dirtyAccounts, a)
	}
}

// flushAccounts writes the changed accounts, and evicts those without a pending proposal.
// From version 2 the state hash does not depend on the order in which an entry touched them.
func (m *Machine) flushAccounts() {
	if m.hasVersion2() {
		slices.SortFunc(m.dirtyAccounts, func(a, b *account) int { return a.address.Cmp(b.address) })
	}
	for _, a := range m.dirtyAccounts {
		writeRecord(m, makeAccountKey(a.address), (*accountRecord).visitFields, &a.accountRecord)
		a.isDirty = false
		m.evictIfIdle(a)
	}
	m.dirtyAccounts = nil
}
