package replica

import (
	"context"
	"encoding/json"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"arbiter/internal/node/consensus/membership"
	"arbiter/protocol"
)

const (
	// maxVoterProofSize covers several hundred changes of the signers.
	maxVoterProofSize    = 1 << 20
	nameSignatureTimeout = 10 * time.Second
)

// voterProof shows a lagging replica that a name has passed from a non-voting replica to a voter. The keys of a
// non-voting replica cannot produce one.
type voterProof struct {
	Changes []protocol.SignerChange `json:"changes"`
	// Signature is that of a signer of the last set, over hashVoterName.
	Signature protocol.Signature `json:"signature"`
}

func hashVoterName(members *membership.Record, name string) protocol.Hash {
	return crypto.Keccak256Hash([]byte("arbiter voter name"), members.ClusterID[:], []byte(name))
}

// nameSignature is this replica's signature over a result of hashVoterName.
type nameSignature struct {
	digest    protocol.Hash
	signature protocol.Signature
}

// nameSigner never blocks, because its caller answers a peer's ping, and a late answer would close Raft's connections.
type nameSigner struct {
	last      atomic.Pointer[nameSignature]
	isSigning atomic.Bool
}

// findSignature reports false until an external signer has answered the request that it starts.
func (s *nameSigner) findSignature(signer protocol.DigestSigner, digest protocol.Hash) (protocol.Signature, bool) {
	if local, isLocal := signer.(*protocol.Signer); isLocal {
		return local.SignDigest(digest), true
	}
	if last := s.last.Load(); last != nil && last.digest == digest {
		return last.signature, true
	}
	if s.isSigning.CompareAndSwap(false, true) {
		go func() {
			defer s.isSigning.Store(false)
			ctx, cancel := context.WithTimeout(context.Background(), nameSignatureTimeout)
			defer cancel()
			if signature, err := signer.SignDigestContext(ctx, digest); err == nil {
				s.last.Store(&nameSignature{digest: digest, signature: signature})
			}
		}()
	}
	return protocol.Signature{}, false
}

// createVoterProof implements consensus.Options.CreateVoterProof.
func (r *Replica) createVoterProof(members *membership.Record) []byte {
	if len(members.GetSignerChanges()) == 1 || !members.IsVoter(r.host.GetID()) {
		return nil
	}
	signature, isSigned := r.nameSigner.findSignature(r.options.Signer, hashVoterName(members, r.options.Name))
	if !isSigned {
		return nil // The lagging replica pings again.
	}
	encoded, _ := json.Marshal(voterProof{members.GetSignerChanges(), signature}) // No field's encoding can fail.
	return encoded
}

// verifyVoterProof implements consensus.Options.VerifyVoterProof.
func (r *Replica) verifyVoterProof(members *membership.Record, name string, encoded []byte) (version protocol.Uint64) {
	var proof voterProof
	if len(encoded) > maxVoterProofSize || json.Unmarshal(encoded, &proof) != nil {
		return 0
	}
	signers := members.Signers
	for _, change := range proof.Changes {
		if change.Version < max(members.GetNextSignerVersion(), version+1) {
			continue
		}
		if len(change.Signatures) > len(signers) || !r.Domain().IsSignerChangeCertified(change, signers) {
			return 0
		}
		signers, version = change.Signers, change.Version
	}
	signer, err := proof.Signature.RecoverSigner(hashVoterName(members, name))
	if err != nil || !slices.Contains(signers, signer) {
		return 0
	}
	return version
}
