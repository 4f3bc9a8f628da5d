package certify

import (
	"context"
	"slices"

	"arbiter/internal/node/consensus/peerapi"
	"arbiter/protocol"
)

// GetLastCertificate returns the newest root that a majority of the configured signers is known to have signed, or the
// zero value. It needs no peer. The result is read-only.
func (r *Roots) GetLastCertificate() protocol.Root {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.lastCertificate
}

// getPinnedSigners returns the configured signers. A replica without them adopts no certificate, and only passes on
// that of the voters.
func (r *Roots) getPinnedSigners() []protocol.Address {
	if signers := r.checker.settings.Signers; len(signers) > 0 {
		return signers
	}
	return r.options.GetMembers().Signers
}

// updateLastCertificate requires the mutex.
func (r *Roots) updateLastCertificate(key peerapi.RootKey, signers []protocol.Address) {
	signatures := r.getCertificate(key).signatures
	if key.Epoch < max(1, r.lastCertificate.Epoch) || !hasMajority(signatures, signers) {
		return
	}
	r.lastCertificate = r.toRoot(key)
	for _, signer := range signers {
		if signature, ok := signatures[signer]; ok {
			r.lastCertificate.Signatures = append(r.lastCertificate.Signatures, signature)
		}
	}
}

func splitCertificate(root protocol.Root) (signed []peerapi.SignedRoot) {
	for _, signature := range root.Signatures {
		signed = append(signed, peerapi.SignedRoot{RootKey: toKey(root), Signature: signature})
	}
	return signed
}

// storeCertificate caches those signatures of an untrusted certificate that the configured signers have made.
func (r *Roots) storeCertificate(signed []peerapi.SignedRoot) {
	for _, root := range signed[:min(len(signed), maxCertificateLength)] {
		signer, err := root.Signature.RecoverSigner(r.hashRoot(root.RootKey))
		if err == nil && slices.Contains(r.checker.settings.Signers, signer) {
			r.storeVerified(signer, []peerapi.SignedRoot{root})
		}
	}
}

// fetchLastCertificate caches a member's last certificate, which includes the signatures of voters that are down now.
func (r *Roots) fetchLastCertificate(ctx context.Context, memberID uint64) {
	if client := r.options.Peers.GetClient(memberID); client != nil {
		signed, _ := client.SignRoots(ctx, nil) // The caller repeats a failed request.
		r.storeCertificate(signed)
	}
}
