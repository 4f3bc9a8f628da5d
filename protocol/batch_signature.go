package protocol

import (
	"fmt"
	"slices"
)

var batchType = hashText("Batch(bytes32 root)")

// MaxBatchDepth is the number of a path's hashes after which the rest is ignored.
const MaxBatchDepth = 32

// BatchSignature is a voter's signature of a Statement. One signature can cover many statements, so that no number of
// requests uses up an external signer.
type BatchSignature struct {
	Signature Signature `json:"signature"`
	// Path holds the siblings from the statement's digest up to the root of a Merkle tree. If it is empty, Signature
	// is that of the digest itself.
	Path []Hash `json:"path,omitempty"`
}

// hashPair has a shorter input than any digest, so no inner node is a statement's digest.
func hashPair(a, b Hash) Hash {
	if a.Cmp(b) > 0 {
		a, b = b, a
	}
	return hashWords(a, b)
}

// HashBatch returns the digest that a BatchSignature with path signs for a statement's digest.
func (d *Domain) HashBatch(digest Hash, path []Hash) Hash {
	if len(path) == 0 {
		return digest
	}
	for _, sibling := range path[:min(len(path), MaxBatchDepth)] {
		digest = hashPair(digest, sibling)
	}
	return d.computeDigest(hashWords(batchType, digest))
}

// ComputeBatchPaths returns a path for each of digests, with which HashBatch has the same result for all of them.
func ComputeBatchPaths(digests []Hash) [][]Hash {
	// Node i has the children 2i and 2i+1, and node 1 is the root.
	nodes := slices.Concat(make([]Hash, len(digests)), digests)
	for index := len(digests) - 1; index > 0; index-- {
		nodes[index] = hashPair(nodes[2*index], nodes[2*index+1])
	}
	paths := make([][]Hash, len(digests))
	for leaf := range digests {
		for index := len(digests) + leaf; index > 1; index /= 2 {
			paths[leaf] = append(paths[leaf], nodes[index^1])
		}
	}
	return paths
}

// VerifyStatement returns an error unless a majority of signers has signed s.
func (d *Domain) VerifyStatement(s Statement, signatures []BatchSignature, signers []Address) error {
	digest, hasSigned := d.HashStatement(s), map[Address]bool{}
	// Each signature costs a recovery, so a long list is cut.
	for _, signed := range signatures[:min(len(signatures), len(signers))] {
		signer, err := signed.Signature.RecoverSigner(d.HashBatch(digest, signed.Path))
		if err == nil && slices.Contains(signers, signer) {
			hasSigned[signer] = true
		}
	}
	if required := Majority(len(signers)); len(hasSigned) < required {
		return fmt.Errorf("the statement of the %s has %d valid signatures, expected %d",
			s.Subject, len(hasSigned), required)
	}
	return nil
}
