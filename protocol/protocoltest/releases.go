package protocoltest

import (
	"slices"

	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/trie/trienode"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// NewReleases returns an output root that contains count withdrawals of value to target, and a proven release of each
// for epoch. The withdrawal at an index does not depend on count.
func NewReleases(
	epoch protocol.Uint64, count int, target protocol.Address, value protocol.Amount,
) (protocol.Hash, []protocol.Release) {
	getKey := func(hash protocol.Hash) []byte { return opstack.GetTrieKey(hash).Bytes() }
	storage := trie.NewEmpty(nil)
	var withdrawals []opstack.Withdrawal
	for index := range uint64(count) {
		nonce := opstack.EncodeNonce(index + 1)
		withdrawal := opstack.Withdrawal{Nonce: nonce, Target: target, Value: value, Data: []byte{}}
		storage.MustUpdate(getKey(withdrawal.Hash()), []byte{1})
		withdrawals = append(withdrawals, withdrawal)
	}
	preimage := protocol.OutputRootProof{MessagePasserStorageRoot: storage.Hash()}
	var releases []protocol.Release
	for _, withdrawal := range withdrawals {
		var nodes trienode.ProofList
		if err := storage.Prove(getKey(withdrawal.Hash()), &nodes); err != nil {
			panic(err) // The whole trie is in memory.
		}
		proof := opstack.Proof{OutputRootProof: preimage}
		for _, node := range nodes {
			proof.WithdrawalProof = append(proof.WithdrawalProof, []byte(node))
		}
		releases = append(releases, opstack.NewRelease(epoch, withdrawal, proof))
	}
	return preimage.Hash(), releases
}

// SortByTrieKey returns a copy of releases in the order in which their proofs share the most nodes.
func SortByTrieKey(releases []protocol.Release) []protocol.Release {
	return slices.SortedFunc(slices.Values(releases), func(first, second protocol.Release) int {
		return opstack.GetTrieKey(first.WithdrawalHash).Cmp(opstack.GetTrieKey(second.WithdrawalHash))
	})
}
