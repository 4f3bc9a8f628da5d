package history

import (
	"arbiter/protocol"
)

// model is a second implementation of the protocol's rules. It takes only types, hashes and signature checks from
// package protocol, and storage proofs from opstack. It keeps an index only where a scan would make a flood of
// proposals quadratic.
type model struct {
	domain *protocol.Domain
	// nowMs is the earliest arbiter time at which this state can exist.
	nowMs    protocol.Uint64
	sequence protocol.Uint64
	// results holds the latest result of each accepted submission.
	results map[protocol.Hash]protocol.Result
	// undone holds the sequences of the proofs and seals whose effect a revocation as compromised has undone.
	undone map[protocol.Uint64]bool
	// seals holds the inputs root of epoch i+1 at index i.
	seals    []protocol.Hash
	accounts map[protocol.Address]*account
	claims   map[protocol.Hash]*claim
	pending  claimSet
	// provenChildren maps the ID of a claim to that of its child that was orphaned with a validity proof.
	provenChildren map[protocol.Hash]protocol.Hash
	// proposalCount is the number of backers of all pending claims.
	proposalCount int
	// resolved holds the claim of epoch i at index i.
	resolved []*claim

	// ledger counts each of its sums separately, so it does not assume conservation.
	ledger       protocol.Ledger
	depositIDs   map[protocol.Hash]bool
	deposits     []protocol.DepositRecord
	payouts      []protocol.Payout
	eliminations []protocol.Elimination
	// events are in the form that normalizeEvents gives.
	events []protocol.Event

	// versionOffset is added to the version of each account that exists. Only a restore raises it.
	versionOffset protocol.Uint64

	governanceState
	bridge         protocol.BridgeState
	releases       []protocol.ReleaseRecord
	releasedHashes map[protocol.Hash]bool
}

type account struct {
	balance    protocol.Amount
	version    protocol.Uint64
	eliminated bool
	// proposals holds the pending claims that the account backs.
	proposals claimSet
}

type claim struct {
	id               protocol.Hash
	parent           *claim
	epoch            protocol.Uint64
	checkpoints      []protocol.Hash
	status           protocol.ClaimStatus
	proven, endorsed bool
	// eliminatedBackers backed the claim until their elimination.
	backers, eliminatedBackers []protocol.Address
	// children holds the pending children. markedChildren holds those that have ever been proven or endorsed.
	children, markedChildren claimSet

	// windowMs was W when the claim became pending.
	windowMs                       protocol.Uint64
	deadlineMs, fallbackDeadlineMs protocol.Uint64
	// resolvedMs is the earliest arbiter time at which a resolved claim could resolve, and resolvedSequence is the
	// sequence of the last submission that took effect before it did.
	resolvedMs, resolvedSequence protocol.Uint64
}

type claimSet map[*claim]bool

func (s claimSet) selectClaims(isSelected func(*claim) bool) (selected []*claim) {
	for candidate := range s {
		if isSelected(candidate) {
			selected = append(selected, candidate)
		}
	}
	return selected
}

func newModel(domain *protocol.Domain) *model {
	genesis := &claim{
		id: domain.GenesisHash, checkpoints: []protocol.Hash{domain.GenesisRoot}, status: protocol.StatusResolved,
		children: claimSet{}, markedChildren: claimSet{},
	}
	return &model{
		domain:         domain,
		results:        map[protocol.Hash]protocol.Result{},
		undone:         map[protocol.Uint64]bool{},
		accounts:       map[protocol.Address]*account{},
		claims:         map[protocol.Hash]*claim{genesis.id: genesis},
		pending:        claimSet{},
		provenChildren: map[protocol.Hash]protocol.Hash{},
		resolved:       []*claim{genesis},
		depositIDs:     map[protocol.Hash]bool{},
		governanceState: governanceState{
			ruleVersion: max(1, domain.RuleVersion),
			parameters:  domain.GetInitialParameters(),
		},
		bridge: protocol.BridgeState{
			Open: domain.RuleVersion >= protocol.RuleVersion2 && domain.AnchorBlock == 0,
		},
		releasedHashes: map[protocol.Hash]bool{},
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
		m.accounts[address] = &account{proposals: claimSet{}}
	}
	return m.accounts[address]
}

func (m *model) getVersion(state *account) protocol.Uint64 {
	if state.version == 0 {
		return 0
	}
	return m.versionOffset + state.version
}

func (m *model) getResolvedEpoch() protocol.Uint64 { return protocol.Uint64(len(m.resolved) - 1) }

// isRetry reports whether a submission gets its earlier result.
func (m *model) isRetry(id protocol.Hash) bool {
	result, isAccepted := m.results[id]
	return isAccepted && !m.undone[result.Sequence]
}

func isProof(kind protocol.Kind) bool {
	return kind == protocol.KindProveFault || kind == protocol.KindProveValidity
}

func (m *model) listConvicted(proof *protocol.ProveFault) []*claim {
	targets := claimSet{}
	for _, id := range proof.Targets {
		targets[m.claims[id]] = true
	}
	receipt := proof.Receipt
	return targets.selectClaims(func(c *claim) bool {
		return c.isPending() && c.epoch == receipt.Epoch && c.getPreRoot(receipt.Segment) == receipt.PreRoot &&
			c.checkpoints[receipt.Segment] != receipt.PostRoot
	})
}

// The describe methods return the expected answer to a query. They copy from actual what the rules do not determine.

func (m *model) describeAccount(address protocol.Address, actual protocol.Account) protocol.Account {
	state := m.getAccount(address)
	expected := protocol.Account{
		Address: address, Balance: state.balance, Version: m.getVersion(state), Eliminated: state.eliminated,
		PendingProposals: protocol.Uint64(len(state.proposals)),
	}
	if state.eliminated {
		expected.Version = actual.Version
	}
	return expected
}

func (c *claim) describePending(actual protocol.Claim) protocol.Claim {
	expected := protocol.Claim{
		ID: c.id, Parent: c.parent.id, Epoch: c.epoch, Root: c.getRoot(), Status: c.status, Proven: c.proven,
		Endorsed: c.endorsed, DeadlineMs: c.deadlineMs, FallbackDeadlineMs: c.fallbackDeadlineMs,
		BackerCount: protocol.Uint64(len(c.backers)), Backers: actual.Backers,
	}
	if actual.FallbackDeadlineMs == 0 && c.fallbackDeadlineMs == c.deadlineMs {
		expected.FallbackDeadlineMs = 0 // The replica knows only rule version 1.
	}
	return expected
}

func (m *model) describeSummary(actual protocol.Summary) protocol.Summary {
	last := m.resolved[m.getResolvedEpoch()]
	expected := protocol.Summary{
		NowMs: max(actual.NowMs, m.nowMs), EventCount: actual.EventCount, ConfigVersion: actual.ConfigVersion,
		DepositHash: actual.DepositHash, PayoutHash: actual.PayoutHash, ReleaseHash: actual.ReleaseHash,

		SealedEpoch: protocol.Uint64(len(m.seals)), PendingClaimCount: protocol.Uint64(len(m.pending)),
		ResolvedEpoch: last.epoch, ResolvedClaimID: last.id, ResolvedRoot: last.getRoot(),
		SubmissionCount: m.sequence, Ledger: m.ledger,
		DepositCount: protocol.Uint64(len(m.deposits)), PayoutCount: protocol.Uint64(len(m.payouts)),
		RuleVersion: m.ruleVersion, GovernanceCount: m.governanceCount, FrozenUntilMs: m.frozenUntilMs,
		PendingChangeCount: protocol.Uint64(len(m.pendingChanges)),
		ReleaseCount:       protocol.Uint64(len(m.releases)), Bridge: m.bridge,
	}
	if actual.RuleVersion == 0 && m.ruleVersion == protocol.RuleVersion1 {
		expected.RuleVersion = 0 // The replica knows only rule version 1.
	}
	return expected
}
