package tournament

import (
	"slices"

	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

// orphanedProof keeps the effect of a validity proof while its claim is orphaned, from version 5. A claim's ID covers
// its parent and its checkpoints, so the proof holds for every later instance. A retry of the proof, which gets the
// first result, is then a true answer.
type orphanedProof struct {
	parentID, claimID protocol.Hash
	// sequence is that of the proposal that created the orphaned instance.
	epoch, sequence protocol.Uint64
}

func (p *orphanedProof) visitFields(c *codec.Codec) {
	visitBytes(c, p.parentID[:], p.claimID[:])
	visitNumbers(c, &p.epoch, &p.sequence)
}

func (p *orphanedProof) makeKey() []byte { return tableOrphanedProof.makeHashKey(p.parentID) }

func (m *Machine) loadOrphanedProofs() {
	m.orphanedProofs = map[protocol.Hash]orphanedProof{}
	for _, value := range m.store.Scan(tableOrphanedProof.makeKey(), tableOrphanedProof.makeUpperBound()) {
		var proof orphanedProof
		decodeRecord(value, (*orphanedProof).visitFields, &proof)
		m.orphanedProofs[proof.parentID] = proof
	}
}

// saveOrphanedProof requires that c is proven.
func (m *Machine) saveOrphanedProof(c *claim) {
	proof := orphanedProof{parentID: c.parent.id, claimID: c.id, epoch: c.epoch, sequence: c.sequence}
	m.orphanedProofs[proof.parentID] = proof
	writeRecord(m, proof.makeKey(), (*orphanedProof).visitFields, &proof)
}

// findProvenChild returns the ID of the pending or orphaned child of parent that has a validity proof, or nil. No other
// child of parent is then pending.
func (m *Machine) findProvenChild(parent *claim) *protocol.Hash {
	if child := parent.getChildren().getOnlyClaim(); child != nil && child.isProven {
		return &child.id
	}
	if proof, isSaved := m.orphanedProofs[parent.id]; isSaved && !m.isUndone(proof.sequence, proof.epoch) {
		return new(proof.claimID)
	}
	return nil
}

// takeOrphanedProof reports whether the next child of parent, which has passed checkClaim, is proven. The pending claim
// then holds the proof, so that a conviction ends it.
func (m *Machine) takeOrphanedProof(parent *claim) (isProven bool) {
	proof, isSaved := m.orphanedProofs[parent.id]
	if isSaved {
		m.deleteOrphanedProof(&proof)
	}
	return isSaved && !m.isUndone(proof.sequence, proof.epoch)
}

// deleteResolvedProofs deletes the orphaned proofs of the resolved epochs, in an order that is equal on all replicas.
func (m *Machine) deleteResolvedProofs() {
	var resolved []orphanedProof
	for _, proof := range m.orphanedProofs {
		if proof.epoch <= m.header.resolvedEpoch {
			resolved = append(resolved, proof)
		}
	}
	slices.SortFunc(resolved, func(a, b orphanedProof) int { return a.parentID.Cmp(b.parentID) })
	for index := range resolved {
		m.deleteOrphanedProof(&resolved[index])
	}
}

func (m *Machine) deleteOrphanedProof(proof *orphanedProof) {
	delete(m.orphanedProofs, proof.parentID)
	m.store.Delete(proof.makeKey())
}
