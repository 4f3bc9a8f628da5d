package certify

import (
	"sync"

	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// trustedClaims holds the claim IDs that commit only to roots which an honest host has computed. An ID is the hash of
// its parent's ID and its checkpoints, so it commits to the root of its own epoch and of every earlier one.
//
// The archive is not trusted, because a faulty voter can write the log and supply snapshots. It only provides
// preimages, and no entry here depends on it. trustedClaims is safe for concurrent use.
type trustedClaims struct {
	domain *protocol.Domain
	// configured holds the roots that need no checkpoints. It is immutable.
	configured map[peerapi.RootKey]bool

	mutex  sync.Mutex
	epochs map[protocol.Hash]protocol.Uint64
}

func newTrustedClaims(domain *protocol.Domain, configured []protocol.Root) *trustedClaims {
	epochs := map[protocol.Hash]protocol.Uint64{domain.GenesisHash: 0}
	t := &trustedClaims{domain: domain, configured: map[peerapi.RootKey]bool{}, epochs: epochs}
	for _, root := range configured {
		t.configured[toKey(root)] = true
		t.add(root)
	}
	return t
}

func (t *trustedClaims) add(root protocol.Root) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.epochs[root.ClaimID] = root.Epoch
}

func (t *trustedClaims) contains(root protocol.Root) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	epoch, exists := t.epochs[root.ClaimID]
	return exists && epoch == root.Epoch
}

// matchesID reports whether the root and the block of an entry are those that its claim ID commits to.
func (t *trustedClaims) matchesID(archive tournament.Archive, root protocol.Root) bool {
	if t.configured[toKey(root)] {
		return root.L2BlockNumber == t.domain.EpochEndBlock(root.Epoch)
	}
	return t.findParent(archive, root) != nil
}

// findParent returns the previous epoch's entry, or nil unless root.ClaimID commits to that entry's ID and to root.
func (t *trustedClaims) findParent(archive tournament.Archive, root protocol.Root) *protocol.Root {
	parent := archive.GetRoot(root.Epoch - 1)
	checkpoints := archive.GetCheckpoints(root.ClaimID)
	switch {
	case parent == nil || parent.Epoch != root.Epoch-1:
	case root.L2BlockNumber != t.domain.EpochEndBlock(root.Epoch):
	case len(checkpoints) == 0 || checkpoints[len(checkpoints)-1] != root.Root:
	case protocol.ComputeClaimID(parent.ClaimID, checkpoints) == root.ClaimID:
		return parent
	}
	return nil
}

// isLinked reports whether a trusted ID commits to root, which is an entry of the archive. It costs one hash for each
// epoch up to the next trusted one, and trusts those epochs from then on.
func (t *trustedClaims) isLinked(archive tournament.Archive, root protocol.Root) bool {
	if root.Epoch == 0 {
		return toKey(root) == toKey(*archive.GetRoot(0))
	}
	current := &root
	for epoch := root.Epoch + 1; current != nil && !t.contains(*current); epoch++ {
		current = archive.GetRoot(epoch)
	}
	for current != nil && current.Epoch > root.Epoch {
		current = t.findParent(archive, *current)
		if current != nil {
			t.add(*current)
		}
	}
	return t.contains(root) && t.matchesID(archive, root)
}
