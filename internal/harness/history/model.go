package history

import (
	"slices"

	"arbiter/protocol"
)

// model is a second implementation of the protocol's rules. It prefers scans to indexes, to stay easy to verify.
type model struct {
	domain *protocol.Domain
	// nowMs is the earliest arbiter time at which this state can exist.
	nowMs    protocol.Uint64
	sequence protocol.Uint64
	// seals holds the inputs root of epoch i+1 at index i.
	seals    []protocol.Hash
	accounts map[protocol.Address]*account
	claims   map[protocol.Hash]*claim
	pending  []*claim
	// resolved holds the claim of epoch i at index i.
	resolved []*claim
	// removedIDs lists each claim once for every time that it became faulty, cancelled or orphaned.
	removedIDs   []protocol.Hash
	deposited    protocol.Amount
	depositIDs   map[protocol.Hash]bool
	deposits     []protocol.DepositRecord
	payouts      []protocol.Payout
	eliminations []protocol.Elimination
}

type account struct {
	balance    protocol.Amount
	version    protocol.Uint64
	eliminated bool
}

type claim struct {
	id          protocol.Hash
	parent      *claim
	epoch       protocol.Uint64
	checkpoints []protocol.Hash
	status      protocol.ClaimStatus
	proven      bool
	deadlineMs  protocol.Uint64
	backers     []protocol.Address
	// resolvedMs is the earliest arbiter time at which a resolved claim could resolve, and resolvedSequence is the
	// sequence of the last submission that took effect before it did.
	resolvedMs, resolvedSequence protocol.Uint64
}

func newModel(domain *protocol.Domain) *model {
	genesis := &claim{id: domain.GenesisHash, checkpoints: []protocol.Hash{domain.GenesisRoot}, status: protocol.StatusResolved}
	return &model{
		domain: domain, accounts: map[protocol.Address]*account{}, depositIDs: map[protocol.Hash]bool{},
		claims: map[protocol.Hash]*claim{genesis.id: genesis}, resolved: []*claim{genesis},
	}
}

func (c *claim) isPending() bool { return c != nil && c.status == protocol.StatusPending }

func (c *claim) getRoot() protocol.Hash { return c.checkpoints[len(c.checkpoints)-1] }

func (c *claim) getPreRoot(segment protocol.Uint64) protocol.Hash {
	if segment == 0 {
		return c.parent.getRoot()
	}
	return c.checkpoints[segment-1]
}

func (m *model) getAccount(address protocol.Address) *account {
	if m.accounts[address] == nil {
		m.accounts[address] = new(account)
	}
	return m.accounts[address]
}

func (m *model) getResolvedEpoch() protocol.Uint64 { return protocol.Uint64(len(m.resolved) - 1) }

func (m *model) selectPending(isSelected func(*claim) bool) (selected []*claim) {
	for _, candidate := range m.pending {
		if isSelected(candidate) {
			selected = append(selected, candidate)
		}
	}
	return selected
}

func (m *model) listChildren(parent *claim) []*claim {
	return m.selectPending(func(c *claim) bool { return c.parent.id == parent.id })
}

func (m *model) listProposals(backer protocol.Address) []*claim {
	return m.selectPending(func(c *claim) bool { return slices.Contains(c.backers, backer) })
}

func (m *model) listConvicted(proof *protocol.ProveFault) []*claim {
	receipt := proof.Receipt
	return m.selectPending(func(c *claim) bool {
		return c.epoch == receipt.Epoch && slices.Contains(proof.Targets, c.id) &&
			c.getPreRoot(receipt.Segment) == receipt.PreRoot && c.checkpoints[receipt.Segment] != receipt.PostRoot
	})
}

func (m *model) describeAccount(address protocol.Address) protocol.Account {
	state := m.getAccount(address)
	return protocol.Account{
		Address: address, Balance: state.balance, Version: state.version, Eliminated: state.eliminated,
		PendingProposals: protocol.Uint64(len(m.listProposals(address))),
	}
}

// describeLedger sums the balances and the payouts separately, so it does not assume conservation.
func (m *model) describeLedger() protocol.Ledger {
	ledger := protocol.Ledger{Deposited: m.deposited, EliminatedCount: protocol.Uint64(len(m.eliminations))}
	for _, state := range m.accounts {
		ledger.Held, _ = ledger.Held.Add(state.balance)
	}
	for _, payout := range m.payouts {
		ledger.Paid, _ = ledger.Paid.Add(payout.Amount)
	}
	return ledger
}

// describeSummary leaves out NowMs and EventCount, which the rules do not determine.
func (m *model) describeSummary() protocol.Summary {
	last := m.resolved[m.getResolvedEpoch()]
	return protocol.Summary{
		SealedEpoch: protocol.Uint64(len(m.seals)), ResolvedEpoch: last.epoch, ResolvedClaimID: last.id,
		ResolvedRoot: last.getRoot(), PendingClaimCount: protocol.Uint64(len(m.pending)), SubmissionCount: m.sequence,
		DepositCount: protocol.Uint64(len(m.deposits)), PayoutCount: protocol.Uint64(len(m.payouts)), Ledger: m.describeLedger(),
	}
}
