package certify

import (
	"slices"

	"arbiter/protocol"
)

// IsComplete reports whether a result of Certify has the majority of each earlier set of signers that the voters,
// reachable or not, can still form.
func (r *Roots) IsComplete(root protocol.Root) bool {
	members := r.options.GetMembers()
	voters, signed := map[protocol.Address]bool{}, map[protocol.Address]bool{}
	for _, signer := range members.Signers {
		voters[signer] = true
		if signature, ok := r.findSignature(signer, toKey(root)); ok && slices.Contains(root.Signatures, signature) {
			signed[signer] = true
		}
	}
	for _, change := range members.SignerChanges {
		if hasMajority(voters, change.Signers) && !hasMajority(signed, change.Signers) {
			return false
		}
	}
	return true
}
