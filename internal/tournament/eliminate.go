package tournament

import (
	"cmp"
	"slices"

	"arbiter/internal/codec"
	"arbiter/protocol"
)

type eliminationRecord struct {
	protocol.Elimination
	// backer is zero if the account created the claim.
	backer backerRecord
}

func (r *eliminationRecord) visitFields(c *codec.Codec) {
	visitNumbers(c, &r.Number, &r.Epoch, &r.TimeMs, &r.Sequence)
	visitBytes(c, r.Account[:], r.ClaimID[:], r.Beneficiary[:])
	visitAmount(c, &r.Forfeited)
	r.backer.visitFields(c)
}

// convictClaims eliminates the backers of distinct pending claims, and removes every claim that this ends.
func (m *Machine) convictClaims(convicted []*claim, beneficiary protocol.Address, result *protocol.Result) {
	var unbacked []*claim
	for _, c := range convicted {
		for index, backer := range c.backers {
			if !backer.isEliminated {
				unbacked = append(unbacked, m.releaseAllProposals(backer)...)
				m.eliminateAccount(backer, m.citeEvidence(c, index, beneficiary))
				result.EliminatedCount++
			}
		}
	}
	result.ConvictedCount = protocol.Uint64(len(convicted))
	m.removeClaims(convicted, protocol.StatusFaulty)
	cancelled := slices.DeleteFunc(unbacked, func(c *claim) bool { return !c.isPending() || c.isProven })
	// The order of an account's proposals changes with a restart, so it must not reach the store.
	slices.SortFunc(cancelled, func(a, b *claim) int { return cmp.Compare(a.sequence, b.sequence) })
	m.removeClaims(cancelled, protocol.StatusCancelled)
	m.removeClaims(findDescendants(slices.Concat(convicted, cancelled)), protocol.StatusOrphaned)
}

// citeEvidence returns the record for the elimination of one backer of a convicted claim, and retains the claim.
func (m *Machine) citeEvidence(c *claim, backerIndex int, beneficiary protocol.Address) eliminationRecord {
	c.isEvidence = true
	record := eliminationRecord{Elimination: protocol.Elimination{Epoch: c.epoch, ClaimID: c.id, Beneficiary: beneficiary}}
	if backerIndex > 0 {
		record.backer = *readRecord(m.store, makeBackerKey(c, backerIndex), (*backerRecord).visitFields)
	}
	return record
}

// eliminateAccount completes the record and pays out the account's balance.
func (m *Machine) eliminateAccount(a *account, record eliminationRecord) {
	m.markDirty(a)
	a.isEliminated = true
	a.baseVersion++
	record.Account, record.Forfeited, record.TimeMs, record.Sequence = a.address, a.balance, m.nowMs, m.getSequence()
	m.eliminations.appendItem(record)
	m.emitEvent(protocol.Event{
		Kind: protocol.EventEliminated, Account: a.address, Amount: a.balance, Epoch: record.Epoch, ClaimID: record.ClaimID,
	})
	m.appendPayout(protocol.PayoutReward, a, record.Beneficiary, a.balance.Percent(uint64(m.domain.ProverSharePercent)))
	m.appendPayout(protocol.PayoutTreasury, a, m.domain.Treasury, a.balance)
}

// findDescendants returns the pending descendants of removed claims in breadth-first order. It appends to removed.
func findDescendants(removed []*claim) []*claim {
	queue := removed
	for index := 0; index < len(queue); index++ {
		queue = slices.AppendSeq(queue, filterPending(queue[index].children.entries))
	}
	return queue[len(removed):]
}

func (m *Machine) removeClaims(claims []*claim, status protocol.ClaimStatus) {
	var ids []protocol.Hash
	for batch := range slices.Chunk(claims, protocol.MaxTargets) {
		ids = ids[:0]
		for _, c := range batch {
			m.header.maxRemovalEpoch = max(m.header.maxRemovalEpoch, c.epoch)
			m.endClaim(c, status)
			ids = append(ids, c.id)
		}
		m.emitEvent(protocol.Event{Kind: protocol.EventRemoved, Status: status, ClaimIDs: ids})
	}
}
