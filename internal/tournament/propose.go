package tournament

import "arbiter/protocol"

func (m *Machine) checkSeal(seal *protocol.Seal) error {
	if expected := m.header.sealedEpoch + 1; seal.Epoch != expected {
		return protocol.Errorf(protocol.ReasonSealOutOfOrder, "seal is for epoch %d, expected epoch %d", seal.Epoch, expected)
	}
	return nil
}

func (m *Machine) applySeal(seal *protocol.Seal, result *protocol.Result) {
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
	if proposer.balance.Cmp(m.domain.Bond) < 0 {
		return protocol.Errorf(protocol.ReasonInsufficientBond, "account %s has a balance of %s, expected at least the bond of %s",
			proposer.address, proposer.balance, m.domain.Bond)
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
			proposer.address, epoch, m.domain.MaxExtraProposals)
	}
	return nil
}

// rejectParent explains why a claim can have no pending children.
func (m *Machine) rejectParent(id protocol.Hash) error {
	if record := m.findClaimRecord(id); record != nil && record.status == protocol.StatusResolved {
		return protocol.Errorf(protocol.ReasonEpochResolved, "epoch %d has already resolved", record.epoch+1)
	}
	return protocol.Errorf(protocol.ReasonInvalidParent, "parent %s is neither pending nor resolved", id)
}

func (m *Machine) checkClaim(id protocol.Hash, parent *claim, proposer *account) error {
	if existing := m.findPending(id); existing != nil {
		if existing.hasBacker(proposer) {
			return protocol.Errorf(protocol.ReasonAlreadyProposed, "account %s already backs claim %s", proposer.address, id)
		}
		return nil
	}
	// A proven claim has no pending sibling.
	if sibling := parent.children.getOnlyClaim(); sibling != nil && sibling.isProven {
		return protocol.Errorf(protocol.ReasonClaimFaulty, "claim %s conflicts with the proven claim %s", id, sibling.id)
	}
	if parent.epoch < m.header.maxRemovalEpoch {
		if record := m.findRemovedClaim(id); record != nil && record.status == protocol.StatusFaulty {
			return protocol.Errorf(protocol.ReasonClaimFaulty, "claim %s has been proven faulty", id)
		}
	}
	return nil
}

func (m *Machine) applyProposal(command *Command, result *protocol.Result) {
	c := m.findPending(command.ClaimID)
	if c == nil {
		c = m.createClaim(command)
	} else {
		backer := backerRecord{address: command.Sender, nonce: command.Propose.Nonce, signature: command.Signature}
		writeRecord(m, makeBackerKey(c, len(c.backers)), (*backerRecord).visitFields, &backer)
	}
	m.linkBacker(c, command.Sender)
	m.emitEvent(protocol.Event{
		Kind: protocol.EventProposed, Account: command.Sender, Epoch: c.epoch,
		ClaimID: c.id, Parent: c.parentID, Root: c.root, DeadlineMs: c.deadlineMs,
	})
	result.Epoch, result.ClaimID, result.DeadlineMs = c.epoch, c.id, c.deadlineMs
}

func (m *Machine) createClaim(command *Command) *claim {
	parent, checkpoints := m.findParent(command.Propose.Parent), command.Propose.Checkpoints
	c := &claim{claimRecord: claimRecord{
		status: protocol.StatusPending, sequence: m.getSequence(), epoch: parent.epoch + 1, deadlineMs: m.nowMs + m.domain.WindowMs,
		id: command.ClaimID, parentID: parent.id, root: checkpoints[len(checkpoints)-1], creator: command.Sender,
	}}
	m.linkClaim(c, parent)
	m.savePendingClaim(c)
	m.store.SetBody(tableBody.makeHashKey(c.id), command.Encoded)
	return c
}

func (m *Machine) savePendingClaim(c *claim) {
	writeRecord(m, tablePending.makeKey(c.sequence), (*claimRecord).visitFields, &c.claimRecord)
}

func makeBackerKey(c *claim, backerIndex int) []byte {
	return tablePending.makeKey(c.sequence, protocol.Uint64(backerIndex))
}

// linkClaim adds a pending claim to the in-memory indexes.
func (m *Machine) linkClaim(c, parent *claim) {
	c.parent = parent
	parent.children.addClaim(c)
	m.findOpenEpoch(c.epoch).claims.addClaim(c)
	m.pending.addClaim(c)
	m.claims[c.id] = c
}

func (m *Machine) linkBacker(c *claim, address protocol.Address) {
	backer := m.findAccount(address)
	m.accounts[address] = backer
	c.addBacker(backer)
}
