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

	// resolved is the last resolved claim, the root of the pending tree.
	resolved *claim
	// epochs holds the sealed, unresolved epochs in order.
	epochs  []openEpoch
	pending claimSet
	// claims holds the latest instance of each claim that is pending or in garbageQueue.
	claims map[protocol.Hash]*claim
	// garbageQueue holds the claims of the garbage list, in its order.
	garbageQueue []*claim
	// accounts caches the accounts that have pending proposals or unwritten changes.
	accounts      map[protocol.Address]*account
	dirtyAccounts []*account

	events       *listWriter[protocol.Event]
	results      *listWriter[protocol.Result]
	deposits     *listWriter[protocol.DepositRecord]
	payouts      *listWriter[protocol.Payout]
	eliminations *listWriter[eliminationRecord]
	garbage      *listWriter[endedClaim]
	encoder      codec.Codec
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
	if c := m.claims[id]; c != nil && c.isPending() {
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
	if protocol.Uint64(nowMs) > m.nowMs {
		m.nowMs = protocol.Uint64(nowMs)
		m.store.Set(tableTime.makeKey(), encodeNumber(m.nowMs))
	}
	m.collectGarbage(len(commands))
	m.resolveReadyClaims()
	outcomes := make([]Outcome, len(commands))
	for index := range commands {
		outcomes[index] = m.applyCommand(&commands[index])
	}
	m.flushEntry()
	return outcomes
}

func (m *Machine) applyCommand(command *Command) Outcome {
	err := m.checkRules(command)
	if sequence := m.findRetry(command, err); sequence != 0 {
		m.results.flushChunk()
		return Outcome{Result: *resultList.getItem(m.store, sequence), IsRetry: true}
	}
	if err != nil {
		return m.rejectCommand(command, err)
	}
	result := m.acceptCommand(command)
	m.resolveReadyClaims()
	return Outcome{Result: result}
}

// acceptCommand executes a command that passed checkRules and saves its result.
func (m *Machine) acceptCommand(command *Command) protocol.Result {
	result := protocol.Result{
		ID: command.ID, Kind: command.Kind(), Sender: command.Sender, Sequence: m.getSequence(), TimeMs: m.nowMs,
	}
	m.executeCommand(command, &result)
	m.results.appendItem(result)
	m.store.Set(tableResultID.makeHashKey(command.ID), encodeNumber(result.Sequence))
	return result
}

// Check returns the rejection or the retry that Apply would return for the command at the current time.
// It returns the zero Outcome if the command would take effect.
func (m *Machine) Check(command Command) Outcome {
	err := m.checkRules(&command)
	if sequence := m.findRetry(&command, err); sequence != 0 {
		return Outcome{Result: *resultList.getItem(m.store, sequence), IsRetry: true}
	}
	if err != nil {
		return m.rejectCommand(&command, err)
	}
	return Outcome{}
}

// findRetry returns the sequence at which the command took effect before, or 0. ruleError is the result of
// checkRules. The rules reject every repetition unless a claim was removed and proposed again, so a command that
// passes them needs no read while no unresolved epoch has had a removal.
func (m *Machine) findRetry(command *Command, ruleError error) protocol.Uint64 {
	if ruleError == nil && m.header.maxRemovalEpoch <= m.header.resolvedEpoch {
		return 0
	}
	return m.archive.findSequence(command.ID)
}

// rejectCommand returns ruleError, unless the command repeats a deposit. Those results never expire.
func (m *Machine) rejectCommand(command *Command, ruleError error) Outcome {
	if command.Deposit != nil {
		if first := m.findDepositResult(command.Deposit.DepositID); first != nil && first.ID == command.ID {
			return Outcome{Result: *first, IsRetry: true}
		}
	}
	return Outcome{Err: ruleError}
}

func (m *Machine) checkRules(command *Command) error {
	switch {
	case command.Propose != nil:
		return m.checkProposal(command)
	case command.Seal != nil:
		return m.checkSeal(command.Seal)
	case command.Deposit != nil:
		return m.checkDeposit(command.Deposit)
	case command.ProveFault != nil:
		return m.checkFaultProof(command.ProveFault)
	case command.ProveValidity != nil:
		return m.checkValidityProof(command.ProveValidity)
	case command.Withdraw != nil:
		return m.checkWithdrawal(command.Sender, command.Withdraw)
	default:
		return protocol.Errorf(protocol.ReasonRuleVersion, "rule version 1 has no submissions of kind %s", command.Kind())
	}
}

// executeCommand makes the changes of a command that passed checkRules, and fills its kind's fields of result.
func (m *Machine) executeCommand(command *Command, result *protocol.Result) {
	switch {
	case command.Propose != nil:
		m.applyProposal(command, result)
	case command.Seal != nil:
		m.applySeal(command.Seal, result)
	case command.Deposit != nil:
		m.applyDeposit(command.Deposit, result)
	case command.ProveFault != nil:
		m.applyFaultProof(command.ProveFault, result)
	case command.ProveValidity != nil:
		m.applyValidityProof(command.ProveValidity, result)
	default:
		result.Amount = m.withdrawBalance(m.findAccount(command.Sender))
	}
}

// getSequence returns the sequence of the command that is being executed.
func (m *Machine) getSequence() protocol.Uint64 { return m.results.count + 1 }

func (m *Machine) emitEvent(event protocol.Event) {
	event.TimeMs = m.nowMs
	m.events.appendItem(event)
}

// flushEntry makes the writes that all commands of a log entry share.
func (m *Machine) flushEntry() {
	m.flushAccounts()
	m.deposits.flushChunk()
	m.events.flushChunk()
	m.garbage.flushChunk()
	m.eliminations.flushChunk()
	m.payouts.flushChunk()
	m.results.flushChunk()
	if m.header != m.savedHeader {
		m.savedHeader = m.header
		writeRecord(m, tableHeader.makeKey(), (*header).visitFields, &m.header)
	}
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
		Ledger:            protocol.Ledger{Deposited: h.deposited, Held: h.held, Paid: h.paid, EliminatedCount: h.eliminations.count},
	}
}
