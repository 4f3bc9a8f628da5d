package tournament

import (
	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

// Machine applies log entries to a Store. Apply needs exclusive access. All other methods only read, and may run
// concurrently with each other.
type Machine struct {
	domain  *protocol.Domain
	store   Store
	archive Archive

	nowMs               protocol.Uint64
	header, savedHeader header
	rules               protocol.Rules
	bridge              protocol.BridgeState
	timeCredits         []timeCredit

	// resolved is the last resolved claim, the root of the pending tree.
	resolved *claim
	// epochs holds the sealed, unresolved epochs in order.
	epochs  []openEpoch
	pending claimSet
	// proposalCount is the sum of the backer counts of the pending claims.
	proposalCount int
	// claims holds the latest instance of each claim that is pending or in garbageQueue.
	claims claimIndex
	// garbageQueue holds the claims of the garbage list, in its order.
	garbageQueue []*claim
	// orphanedProofs holds tableOrphanedProof, by parent claim ID.
	orphanedProofs map[protocol.Hash]orphanedProof
	// accounts caches the accounts that have pending proposals or unwritten changes.
	accounts      map[protocol.Address]*account
	dirtyAccounts []*account

	events       *listWriter[protocol.Event]
	results      *listWriter[protocol.Result]
	deposits     *listWriter[protocol.DepositRecord]
	payouts      *listWriter[protocol.Payout]
	eliminations *listWriter[eliminationRecord]
	garbage      *listWriter[endedClaim]
	releases     *listWriter[protocol.ReleaseRecord]
	depositChain *listWriter[chainLink]
	payoutChain  *listWriter[chainLink]
	// lists holds all the writers above, in the order of their tables.
	lists []chunkWriter
	// packedReleases is the unwritten chunk of tablePackedRelease.
	packedReleases protocol.ReleasePacker

	// isResolutionAllowed is nil except after RestrictResolutions.
	isResolutionAllowed func(epoch protocol.Uint64) bool

	// These fields are reused, so that a proposal does not allocate them.
	encoder codec.Codec
	result  protocol.Result
	record  claimRecord
}

type openEpoch struct {
	inputsRoot protocol.Hash
	claims     claimSet
}

// findOpenEpoch returns nil unless the epoch is sealed and unresolved.
func (m *Machine) findOpenEpoch(epoch protocol.Uint64) *openEpoch {
	if epoch <= m.header.resolvedEpoch || epoch > m.header.sealedEpoch {
		return nil
	}
	return &m.epochs[epoch-m.header.resolvedEpoch-1]
}

// findPending returns the pending claim with an ID, or nil.
func (m *Machine) findPending(id protocol.Hash) *claim {
	if c := m.claims.getClaim(id); c != nil && c.isPending() {
		return c
	}
	return nil
}

// findParent returns the claim with an ID if it can have pending children, or nil.
func (m *Machine) findParent(id protocol.Hash) *claim {
	if id == m.resolved.id {
		return m.resolved
	}
	return m.findPending(id)
}

// Apply applies one log entry: it advances arbiter time to nowMs, then applies the commands in order.
// It returns one outcome per command.
func (m *Machine) Apply(nowMs uint64, commands []Command) []Outcome {
	m.advanceTime(protocol.Uint64(nowMs))
	m.collectGarbage(len(commands))
	for m.hasDueChange() {
		m.activateChange(m.getSequence())
	}
	m.resolveReadyClaims()
	outcomes := make([]Outcome, len(commands))
	for index := range commands {
		outcomes[index] = m.applyCommand(&commands[index])
	}
	m.flushEntry()
	return outcomes
}

func (m *Machine) advanceTime(nowMs protocol.Uint64) {
	if nowMs > m.nowMs {
		m.nowMs = nowMs
		m.store.Set(tableTime.makeKey(), encodeNumber(nowMs))
	}
}

func (m *Machine) emitEvent(event protocol.Event) {
	event.TimeMs = m.nowMs
	m.events.appendItem(event)
}

// flushEntry makes the writes that all commands of a log entry share.
func (m *Machine) flushEntry() {
	m.flushAccounts()
	m.flushLists()
	if m.header != m.savedHeader {
		m.savedHeader = m.header
		writeRecord(m, tableHeader.makeKey(), (*header).visitFields, &m.header)
	}
}

func (m *Machine) flushLists() {
	for _, writer := range m.lists {
		writer.flushChunk()
	}
	m.flushPackedReleases()
}

// Summary returns the counters.
func (m *Machine) Summary() protocol.Summary {
	h := &m.header
	return protocol.Summary{
		NowMs:             m.nowMs,
		SealedEpoch:       h.sealedEpoch,
		ResolvedEpoch:     h.resolvedEpoch,
		ResolvedClaimID:   m.resolved.id,
		ResolvedRoot:      m.resolved.root,
		PendingClaimCount: protocol.Uint64(m.pending.count),
		EventCount:        h.events.count,
		SubmissionCount:   h.results.count,
		DepositCount:      h.deposits.count,
		PayoutCount:       h.payouts.count,
		Ledger: protocol.Ledger{
			Deposited: h.deposited, Held: h.held, Paid: h.paid, EliminatedCount: h.eliminations.count,
		},
		RuleVersion:        m.rules.RuleVersion,
		ConfigVersion:      m.rules.ConfigVersion,
		GovernanceCount:    m.rules.GovernanceCount,
		PendingChangeCount: protocol.Uint64(len(m.rules.PendingChanges)),
		FrozenUntilMs:      h.frozenUntilMs,
		ReleaseCount:       h.releases.count,
		Bridge:             m.bridge,
		DepositHash:        h.depositHash,
		PayoutHash:         h.payoutHash,
		ReleaseHash:        h.releaseHash,
	}
}
