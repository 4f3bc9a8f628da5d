package tournament

import (
	"cmp"

	"arbiter/protocol"
)

func (m *Machine) checkSeal(command *Command) error {
	seal := command.Seal
	if expected := m.header.sealedEpoch + 1; seal.Epoch != expected {
		return protocol.Errorf(protocol.ReasonSealOutOfOrder, "seal is for epoch %d, expected epoch %d",
			seal.Epoch, expected)
	}
	return nil
}

func (m *Machine) applySeal(command *Command, result *protocol.Result) {
	seal := command.Seal
	m.header.sealedEpoch = seal.Epoch
	m.epochs = append(m.epochs, openEpoch{inputsRoot: seal.InputsRoot})
	m.store.Set(tableSeal.makeKey(seal.Epoch), seal.InputsRoot[:])
	m.emitEvent(protocol.Event{Kind: protocol.EventSealed, Epoch: seal.Epoch, InputsRoot: seal.InputsRoot})
	result.Epoch = seal.Epoch
}

func (m *Machine) checkProposal(command *Command) error {
	proposer := m.findAccount(command.Sender)
	if err := checkNotEliminated(proposer); err != nil {
		return err
	}
	if bond := m.rules.Parameters.Bond; proposer.balance.Cmp(bond) < 0 {
		return protocol.Errorf(protocol.ReasonInsufficientBond,
			"account %s has a balance of %s, expected at least the bond of %s",
			proposer.address, proposer.balance, bond)
	}
	parent := m.findParent(command.Propose.Parent)
	if parent == nil {
		return m.rejectParent(command.Propose.Parent)
	}
	epoch := parent.epoch + 1
	if epoch > m.header.sealedEpoch {
		return protocol.Errorf(protocol.ReasonEpochNotSealed, "epoch %d is not sealed; the last sealed epoch is %d",
			epoch, m.header.sealedEpoch)
	}
	if err := m.checkClaim(command.ClaimID, parent, proposer); err != nil {
		return err
	}
	if isExtra, remainingCount := m.GetProposalQuota(proposer.address, epoch); isExtra && remainingCount == 0 {
		return protocol.Errorf(protocol.ReasonProposalLimit,
			"account %s has a pending proposal in epoch %d and has reached maxExtraProposals (%d)",
			proposer.address, epoch, m.rules.Parameters.MaxExtraProposals)
	}
	if err := m.checkAncestorsBacked(parent, proposer); err != nil {
		return err
	}
	return cmp.Or(m.checkEntryOpen(parent, command), m.checkNotExpired(command.Propose))
}

// checkAncestorsBacked bounds the proposals that risk no bond. Provers convict only the children of correct claims, so
// a proposal below another identity's wrong claim forfeits nothing. A proposer that backs every ancestor of a wrong
// claim also backs the first wrong one.
func (m *Machine) checkAncestorsBacked(parent *claim, proposer *account) error {
	limit := m.domain.GetCongestionThreshold()
	if !m.hasVersion2() || m.proposalCount < limit {
		return nil
	}
	for ancestor := parent; ancestor != m.resolved; ancestor = ancestor.parent {
		if !ancestor.hasBacker(proposer) {
			return protocol.Errorf(protocol.ReasonProposalLimit,
				"at least %d proposals are pending, so account %s must first back the ancestor %s in epoch %d",
				limit, proposer.address, ancestor.id, ancestor.epoch)
		}
	}
	return nil
}

// rejectParent explains why a claim can have no pending children.
func (m *Machine) rejectParent(id protocol.Hash) error {
	if record := m.findClaimRecord(id); record != nil && record.status == statusResolved {
		return protocol.Errorf(protocol.ReasonEpochResolved, "epoch %d has already resolved", record.epoch+1)
	}
	return protocol.Errorf(protocol.ReasonInvalidParent, "parent %s is neither pending nor resolved", id)
}

func (m *Machine) checkClaim(id protocol.Hash, parent *claim, proposer *account) error {
	if existing := m.findPending(id); existing != nil {
		if existing.hasBacker(proposer) {
			return protocol.Errorf(protocol.ReasonAlreadyProposed, "account %s already backs claim %s",
				proposer.address, id)
		}
		return nil
	}
	if provenID := m.findProvenChild(parent); provenID != nil && *provenID != id {
		return protocol.Errorf(protocol.ReasonClaimFaulty, "claim %s conflicts with the proven claim %s", id, *provenID)
	}
	if parent.epoch < m.header.maxRemovalEpoch {
		record := m.findRemovedClaim(id)
		if record != nil && record.status == statusFaulty && !m.isConvictionVoided(record) {
			return protocol.Errorf(protocol.ReasonClaimFaulty, "claim %s has been proven faulty", id)
		}
	}
	return nil
}

func (m *Machine) applyProposal(command *Command, result *protocol.Result) {
	c := m.findPending(command.ClaimID)
	isNew := c == nil
	if isNew {
		c = m.createClaim(command)
	} else {
		m.addFurtherBacker(c, command)
	}
	m.emitEvent(protocol.Event{
		Kind: protocol.EventProposed, Account: command.Sender, Epoch: c.epoch,
		ClaimID: c.id, Parent: c.parent.id, Root: c.root, DeadlineMs: c.deadlineMs,
		FallbackDeadlineMs: m.describeFallbackDeadline(&c.claimFields), Endorsed: c.isEndorsed,
	})
	if isNew && c.isProven {
		m.emitEvent(protocol.Event{Kind: protocol.EventProven, Epoch: c.epoch, ClaimID: c.id})
	}
	result.Epoch = c.epoch
	result.ClaimID = c.id
	result.DeadlineMs = c.deadlineMs
}

func (m *Machine) createClaim(command *Command) *claim {
	parent := m.findParent(command.Propose.Parent)
	checkpoints := command.Propose.Checkpoints
	c := &claim{claimFields: claimFields{
		id: command.ClaimID, sequence: m.getSequence(), epoch: parent.epoch + 1, root: checkpoints[len(checkpoints)-1],
	}}
	c.isEndorsed = m.rules.Parameters.IsVanguard(command.Sender)
	c.isProven = m.takeOrphanedProof(parent)
	m.startWindows(c)
	m.preserveEvidenceBody(c.id, c.epoch)
	m.linkClaim(c, parent)
	m.linkBacker(c, command.Sender)
	m.savePendingClaim(c)
	m.store.SetBodyAt(tableBody.makeHashKey(c.id), command.Encoded, command.Offset)
	return c
}

// startWindows sets both deadlines from the current time.
func (m *Machine) startWindows(c *claim) {
	parameters := &m.rules.Parameters
	c.deadlineMs = m.nowMs + parameters.WindowMs
	c.fallbackDeadlineMs = c.deadlineMs
	if m.rules.RequiresEndorsement() {
		c.fallbackDeadlineMs = m.nowMs + parameters.FallbackWindowMs
	}
}

func (m *Machine) addFurtherBacker(c *claim, command *Command) {
	backer := backerRecord{address: command.Sender, nonce: command.Propose.Nonce, signature: command.Signature}
	writeRecord(m, makeBackerKey(c, c.countAllBackers()), (*backerRecord).visitFields, &backer)
	m.linkBacker(c, command.Sender)
	if !c.isEndorsed && m.rules.Parameters.IsVanguard(command.Sender) {
		c.markEndorsed()
		m.savePendingClaim(c)
	}
}

func (m *Machine) savePendingClaim(c *claim) { m.writeClaim(tablePending.makeKey(c.sequence), c) }

func (m *Machine) writeClaim(key []byte, c *claim) {
	m.record = c.toRecord()
	writeRecord(m, key, (*claimRecord).visitFields, &m.record)
}

func makeBackerKey(c *claim, backerIndex int) []byte {
	return tablePending.makeKey(c.sequence, protocol.Uint64(backerIndex))
}

// linkClaim adds a pending claim to the in-memory indexes.
func (m *Machine) linkClaim(c, parent *claim) {
	c.parent = parent
	parent.ensureLinks().children.addClaim(c)
	m.findOpenEpoch(c.epoch).claims.addClaim(c)
	m.pending.addClaim(c)
	m.claims.setClaim(c)
	if c.isEndorsed {
		c.markEndorsed()
	}
}

func (m *Machine) linkBacker(c *claim, address protocol.Address) {
	backer := m.cacheAccount(address)
	c.addBacker(backer)
	if !backer.isEliminated {
		c.backerCount++
		m.proposalCount++
		backer.addProposal(c)
	}
}
