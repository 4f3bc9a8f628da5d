package history

import (
	"slices"

	"arbiter/protocol"
)

// governanceState is the part of the model that governors and internal commands change.
type governanceState struct {
	ruleVersion     protocol.Uint64
	parameters      protocol.Parameters
	governanceCount protocol.Uint64
	// pendingChanges are in the order in which they take effect.
	pendingChanges []pendingChange
	revokedKeys    []protocol.Address
	frozenUntilMs  protocol.Uint64
	// formerSequencers holds the sequencer of each earlier set of parameters.
	formerSequencers []protocol.Address
	// hasLostVanguards is set once the last vanguard has gone under version 3, until a change gives them up.
	hasLostVanguards bool
}

type pendingChange struct {
	number, effectiveMs protocol.Uint64
	parameters          protocol.Parameters
	givesUpVanguards    bool
}

func (m *model) hasTwoWindows() bool { return len(m.parameters.Vanguards) > 0 || m.hasLostVanguards }

func (m *model) isVanguard(address protocol.Address) bool {
	return slices.Contains(m.parameters.Vanguards, address)
}

// subtractAddresses returns a new list of the addresses that removed does not contain.
func subtractAddresses(addresses, removed []protocol.Address) []protocol.Address {
	isRemoved := func(address protocol.Address) bool { return slices.Contains(removed, address) }
	return slices.DeleteFunc(slices.Clone(addresses), isRemoved)
}

func countShared(addresses, others []protocol.Address) int {
	return len(addresses) - len(subtractAddresses(addresses, others))
}

func listAddresses(p protocol.Parameters) []protocol.Address {
	single := []protocol.Address{p.Sequencer, p.Custodian, p.Treasury}
	return slices.Concat(single, p.Executors, p.Vanguards, p.Governors, p.Bridges, p.Monitors, p.Guardians)
}

func (m *model) checkGovernance(s protocol.Identified) protocol.Reason {
	action := s.Governance
	threshold := max(1, int(m.parameters.GovernorThreshold))
	isCancelled := func(change pendingChange) bool { return change.number == action.Cancel }
	switch {
	case countShared(m.parameters.Governors, s.Cosigners) < threshold:
		return protocol.ReasonUnauthorized
	case needsVersion3(action) && m.ruleVersion < protocol.RuleVersion3:
		return protocol.ReasonRuleVersion
	case action.Number != m.governanceCount+1:
		return protocol.ReasonOutOfOrder
	case action.Change != nil && countShared(listAddresses(*action.Change), m.revokedKeys) > 0:
		return protocol.ReasonKeyRevoked
	case action.Cancel != 0 && !slices.ContainsFunc(m.pendingChanges, isCancelled):
		return protocol.ReasonChangeNotPending
	case action.Revoke == nil:
		return ""
	case len(subtractAddresses(m.parameters.Governors, action.Revoke.Keys)) < threshold:
		return protocol.ReasonTooFewGovernors
	case countShared(slices.Concat(action.Revoke.Executors, action.Revoke.Vanguards), m.revokedKeys) > 0:
		return protocol.ReasonKeyRevoked
	}
	return ""
}

func needsVersion3(action *protocol.Governance) bool {
	hasNewPart := len(action.SignerSets)+len(action.RevokeCertificates)+len(action.SpentWithdrawals) > 0
	return hasNewPart || action.WithoutVanguards || action.Change != nil && action.Revoke != nil
}

func (m *model) addConfigEvent() {
	m.addEvent(
		protocol.Event{Kind: protocol.EventConfigChanged, RuleVersion: m.ruleVersion, FromSequence: m.sequence + 1},
	)
}

func (m *model) applyGovernance(action *protocol.Governance) (effectiveMs protocol.Uint64) {
	m.governanceCount++
	m.addConfigEvent()
	isCancelled := func(change pendingChange) bool { return change.number == action.Cancel }
	m.pendingChanges = slices.DeleteFunc(m.pendingChanges, isCancelled)
	if action.Revoke != nil {
		m.applyRevocation(action.Revoke)
	}
	m.markSpent(action.SpentWithdrawals)
	if action.Change == nil {
		return m.nowMs
	}
	effectiveMs = m.nowMs + m.domain.GetNoticePeriodMs()
	change := pendingChange{action.Number, effectiveMs, *action.Change, action.WithoutVanguards}
	m.pendingChanges = append(m.pendingChanges, change)
	return effectiveMs
}

func (m *model) applyRevocation(revocation *protocol.Revocation) {
	m.revokedKeys = append(m.revokedKeys, subtractAddresses(revocation.Keys, m.revokedKeys)...)
	m.pendingChanges = slices.DeleteFunc(m.pendingChanges, func(change pendingChange) bool {
		return countShared(listAddresses(change.parameters), revocation.Keys) > 0
	})
	if revocation.Compromised {
		m.discardUnresolvedClaims()
		sequencers := append([]protocol.Address{m.parameters.Sequencer}, m.formerSequencers...)
		if m.ruleVersion >= protocol.RuleVersion3 && countShared(sequencers, revocation.Keys) > 0 {
			m.discardUnresolvedSeals()
		}
	}
	p := m.parameters
	roles := []*[]protocol.Address{&p.Executors, &p.Vanguards, &p.Governors, &p.Bridges, &p.Monitors, &p.Guardians}
	for _, role := range roles {
		*role = subtractAddresses(*role, revocation.Keys)
	}
	for _, role := range []*protocol.Address{&p.Sequencer, &p.Custodian} {
		if slices.Contains(revocation.Keys, *role) {
			*role = protocol.Address{}
		}
	}
	p.Executors = append(p.Executors, subtractAddresses(revocation.Executors, p.Executors)...)
	p.Vanguards = append(p.Vanguards, subtractAddresses(revocation.Vanguards, p.Vanguards)...)
	m.setParameters(p)
	for c := range m.pending {
		hasRevokedBacker := countShared(slices.Concat(c.backers, c.eliminatedBackers), revocation.Keys) > 0
		if hasRevokedBacker && !slices.ContainsFunc(c.backers, m.isVanguard) {
			m.setEndorsed(c, false)
		}
	}
}

func (m *model) discardUnresolvedClaims() {
	for _, result := range m.results {
		if isProof(result.Kind) && result.Epoch > m.getResolvedEpoch() {
			m.undone[result.Sequence] = true
		}
	}
	m.frozenUntilMs = m.nowMs + m.domain.GetNoticePeriodMs()
	for child := range m.resolved[m.getResolvedEpoch()].children {
		m.removeClaim(child, protocol.StatusOrphaned)
	}
	clear(m.provenChildren)
	for id, candidate := range m.claims {
		if candidate.status == protocol.StatusFaulty {
			delete(m.claims, id)
		}
	}
}

func (m *model) discardUnresolvedSeals() {
	resolvedEpoch := m.getResolvedEpoch()
	if int(resolvedEpoch) < len(m.seals) {
		m.addEvent(protocol.Event{Kind: protocol.EventSealsVoided, Epoch: resolvedEpoch + 1})
	}
	m.seals = m.seals[:resolvedEpoch]
	for _, result := range m.results {
		if result.Kind == protocol.KindSeal && result.Epoch > resolvedEpoch {
			m.undone[result.Sequence] = true
		}
	}
}

func (m *model) activateChange(change pendingChange) {
	m.setParameters(change.parameters)
	m.hasLostVanguards = m.hasLostVanguards && !change.givesUpVanguards
}

func (m *model) setParameters(parameters protocol.Parameters) {
	if len(m.parameters.Vanguards) > 0 && len(parameters.Vanguards) == 0 {
		m.hasLostVanguards = m.ruleVersion >= protocol.RuleVersion3
	}
	m.formerSequencers = append(m.formerSequencers, m.parameters.Sequencer)
	m.parameters = parameters
	for c := range m.pending {
		if slices.ContainsFunc(c.backers, m.isVanguard) {
			m.setEndorsed(c, true)
		}
	}
}

func (m *model) setEndorsed(c *claim, endorsed bool) {
	if endorsed != c.endorsed {
		c.endorsed = endorsed
		c.parent.markedChildren[c] = true
		m.addEvent(protocol.Event{Kind: protocol.EventEndorsementChanged, ClaimID: c.id, Endorsed: endorsed})
	}
}

// applyInternal models the rise of the rule version and the first governors, which the caller knows to be due.
func (m *model) applyInternal(command *protocol.Internal) {
	m.ruleVersion = max(m.ruleVersion, command.RuleVersion)
	if first := command.FirstGovernors; first != nil {
		m.parameters.Governors = first.Governors
		m.parameters.GovernorThreshold = first.Threshold
		m.governanceCount++
	}
	m.addConfigEvent()
}
