package replica

import (
	"encoding/json"
	"slices"

	"github.com/ethereum/go-ethereum/crypto"

	"arbiter/internal/node/consensus/membership"
	"arbiter/protocol"
)

// maxVoterProofSize covers several hundred changes of the signers.
const maxVoterProofSize = 1 << 20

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

// createVoterProof implements consensus.Options.CreateVoterProof.
func (r *Replica) createVoterProof(members *membership.Record) []byte {
	if len(members.GetSignerChanges()) == 1 || !members.IsVoter(r.host.GetID()) {
		return nil
	}
	signature := r.options.Signer.SignDigest(hashVoterName(members, r.options.Name))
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
