package tournament

import (
	"cmp"
	"slices"

	"arbiter/internal/wire/codec"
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
	var unbacked [][]*claim
	for _, c := range convicted {
		for index, backer := range c.scanBackers(0) {
			unbacked = append(unbacked, m.removeAllProposals(backer))
			m.eliminateAccount(backer, m.newEliminationRecord(c, int(index), beneficiary), m.rules.Parameters.Treasury)
			result.EliminatedCount++
		}
	}
	result.ConvictedCount = protocol.Uint64(len(convicted))
	cancelled := m.sortUnbackedClaims(unbacked)
	orphans := m.removeClaims(convicted, statusFaulty)
	m.orphanSubtrees(append(orphans, m.removeClaims(cancelled, statusCancelled)...))
}

// sortUnbackedClaims returns the claims that have lost their last backer, in sequence order. The order of an account's
// proposals changes with a restart, so it must not reach the store.
func (m *Machine) sortUnbackedClaims(claimsByAccount [][]*claim) []*claim {
	// A sort costs about as much per claim as visiting this many entries of the pending list, which is in order.
	const entriesPerSortedClaim = 8
	count := 0
	for _, claims := range claimsByAccount {
		count += len(claims)
	}
	if count*entriesPerSortedClaim < len(m.pending.entries) {
		sorted := slices.Concat(claimsByAccount...)
		sortBySequence(sorted)
		return sorted
	}
	sorted := make([]*claim, 0, count)
	for c := range filterPending(m.pending.entries) {
		if c.backerCount == 0 && !c.isProven {
			sorted = append(sorted, c)
		}
	}
	return sorted
}

// sortBySequence sorts copies of the keys, which avoids a cache miss per comparison.
func sortBySequence(claims []*claim) {
	type keyedClaim struct {
		sequence protocol.Uint64
		claim    *claim
	}
	keyed := make([]keyedClaim, len(claims))
	for index, c := range claims {
		keyed[index] = keyedClaim{c.sequence, c}
	}
	slices.SortFunc(keyed, func(a, b keyedClaim) int { return cmp.Compare(a.sequence, b.sequence) })
	for index := range keyed {
		claims[index] = keyed[index].claim
	}
}

// newEliminationRecord returns the record for one backer of a convicted claim, and retains the claim as evidence.
func (m *Machine) newEliminationRecord(c *claim, backerIndex int, beneficiary protocol.Address) eliminationRecord {
	c.isEvidence = true
	record := eliminationRecord{
		Elimination: protocol.Elimination{Epoch: c.epoch, ClaimID: c.id, Beneficiary: beneficiary},
	}
	if backerIndex > 0 {
		record.backer = *readRecord(m.store, makeBackerKey(c, backerIndex), (*backerRecord).visitFields)
	}
	return record
}

// eliminateAccount completes the record and pays out the account's balance.
func (m *Machine) eliminateAccount(a *account, record eliminationRecord, treasury protocol.Address) {
	m.markDirty(a)
	a.isEliminated = true
	a.baseVersion++
	record.Account = a.address
	record.Forfeited = a.balance
	record.TimeMs = m.nowMs
	record.Sequence = m.getSequence()
	m.eliminations.appendItem(record)
	m.emitEvent(protocol.Event{
		Kind: protocol.EventEliminated, Account: a.address, Amount: a.balance,
		Epoch: record.Epoch, ClaimID: record.ClaimID,
	})
	reward := a.balance.Percent(uint64(m.domain.ProverSharePercent))
	m.appendPayout(protocol.PayoutReward, a, record.Beneficiary, reward)
	m.appendPayout(protocol.PayoutTreasury, a, treasury, a.balance)
}

// orphanSubtrees removes claims with all their descendants, one level of the tree at a time.
func (m *Machine) orphanSubtrees(claims []*claim) {
	for len(claims) > 0 {
		claims = m.removeClaims(claims, statusOrphaned)
	}
}

// removeClaims ends those of the claims that are still pending, and returns their children.
func (m *Machine) removeClaims(claims []*claim, status claimStatus) (children []*claim) {
	// Which ended claims a claimSet holds depends on the last restart. Before version 4 they count towards the length
	// of a batch nevertheless, because they do on the replicas of earlier versions.
	if m.hasVersion4() {
		claims = slices.AppendSeq(make([]*claim, 0, len(claims)), filterPending(claims))
	}
	m.store.Reserve(len(claims) * (hashSize + endedClaimSize))
	m.garbageQueue = slices.Grow(m.garbageQueue, len(claims))
	ids := make([]protocol.Hash, 0, min(len(claims), protocol.MaxTargets))
	for batch := range slices.Chunk(claims, protocol.MaxTargets) {
		ids = ids[:0]
		for c := range filterPending(batch) {
			m.header.maxRemovalEpoch = max(m.header.maxRemovalEpoch, c.epoch)
			if c.isProven && status == statusOrphaned && m.hasVersion5() {
				m.saveOrphanedProof(c)
			}
			m.endClaim(c, status)
			ids = append(ids, c.id)
			children = append(children, c.getChildren().entries...)
		}
		if len(ids) > 0 {
			m.emitEvent(protocol.Event{Kind: protocol.EventRemoved, Status: claimStatuses[status], ClaimIDs: ids})
		}
	}
	return children
}
