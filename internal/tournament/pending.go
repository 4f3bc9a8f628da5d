package tournament

import "arbiter/protocol"

// FilterPendingClaims returns those of ids that belong to a pending claim of epoch. It does not read the store.
func (m *Machine) FilterPendingClaims(epoch protocol.Uint64, ids []protocol.Hash) (pending []protocol.Hash) {
	for _, id := range ids {
		if c := m.findPending(id); c != nil && c.epoch == epoch {
			pending = append(pending, id)
		}
	}
	return pending
}
