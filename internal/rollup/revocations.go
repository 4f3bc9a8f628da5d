package rollup

import (
	"slices"
	"sync"
	"sync/atomic"

	"arbiter/protocol"
)

// revocations is the durable list of revoked TLS certificates, so that a restart while no replica answers admits none
// of them again. It is safe for concurrent use.
type revocations struct {
	store *store
	// updateMutex is held while serials is replaced.
	updateMutex sync.Mutex
	serials     atomic.Pointer[[]protocol.Hash]
}

func loadRevocations(store *store) (*revocations, error) {
	var serials []protocol.Hash
	err := store.readJSON([]byte{prefixRevoked}, &serials)
	r := &revocations{store: store}
	r.serials.Store(&serials)
	return r, err
}

func (r *revocations) getSerials() []protocol.Hash { return *r.serials.Load() }

// addSerials removes none, because a revocation is permanent and a restored arbiter may have forgotten some.
func (r *revocations) addSerials(reported []protocol.Hash) error {
	r.updateMutex.Lock()
	defer r.updateMutex.Unlock()
	merged := slices.Concat(r.getSerials(), reported)
	slices.SortFunc(merged, protocol.Hash.Cmp)
	merged = slices.Compact(merged)
	if len(merged) == len(r.getSerials()) {
		return nil
	}
	if err := r.store.writeJSON(prefixRevoked, merged); err != nil {
		return err
	}
	r.serials.Store(&merged)
	return nil
}
