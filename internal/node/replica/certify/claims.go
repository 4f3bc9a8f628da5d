package certify

import (
	"slices"
	"sync"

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
	// signerSets are the configured sets whose majority may have certified a restored root.
	signerSets [][]protocol.Address

	mutex  sync.Mutex
	epochs map[protocol.Hash]protocol.Uint64
}

func newTrustedClaims(domain *protocol.Domain, signerSets ...[]protocol.Address) *trustedClaims {
	epochs := map[protocol.Hash]protocol.Uint64{domain.GenesisHash: 0}
	return &trustedClaims{domain: domain, signerSets: signerSets, epochs: epochs}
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

// adoptRestored trusts an entry of the archive if a restore has saved a valid certificate for it, and reports that.
func (t *trustedClaims) adoptRestored(archive tournament.Archive, root protocol.Root) bool {
	root.Signatures = archive.GetRestoredCertificate(root.Epoch)
	hasSigned := func(signers []protocol.Address) bool { return t.domain.VerifyCertificate(root, signers) == nil }
	if len(root.Signatures) == 0 || !slices.ContainsFunc(t.signerSets, hasSigned) {
		return false
	}
	t.add(root)
	return true
}

func (t *trustedClaims) isTrusted(archive tournament.Archive, root protocol.Root) bool {
	return t.contains(root) || t.adoptRestored(archive, root)
}

// matchesID reports whether the root and the block of an entry are those that its claim ID commits to.
func (t *trustedClaims) matchesID(archive tournament.Archive, root protocol.Root) bool {
	return t.findParent(archive, root) != nil || t.adoptRestored(archive, root)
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
	for epoch := root.Epoch + 1; current != nil && !t.isTrusted(archive, *current); epoch++ {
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
