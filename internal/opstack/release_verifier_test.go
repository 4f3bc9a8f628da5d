package opstack_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

func TestReleaseVerifierAgreesWithVerifyRelease(t *testing.T) {
	root, releases := protocoltest.NewReleases(1, 2000, protocol.Address{1}, protocol.NewAmount(7))
	_, absent := protocoltest.NewReleases(1, 2000, protocol.Address{2}, protocol.NewAmount(7))
	releases = protocoltest.SortByTrieKey(releases)
	random := rand.New(rand.NewPCG(1, 2))
	var verifier opstack.ReleaseVerifier
	for index, original := range releases {
		release, proof, outputRoot := original, *original.Proof, root
		release.Proof, proof.WithdrawalProof = &proof, slices.Clone(proof.WithdrawalProof)
		nodes, depth := proof.WithdrawalProof, random.IntN(len(proof.WithdrawalProof))
		[]func(){
			func() { outputRoot[0]++ },
			func() { release.WithdrawalHash[0]++ },
			func() { release.Target[0]++ },
			func() { release.Value = protocol.NewAmount(8) },
			func() { release.Proof = nil },
			func() { proof.OutputRootProof.StateRoot[0]++ },
			func() { proof.Withdrawal.Data = []byte{0} },
			func() { proof.WithdrawalProof = nodes[:depth] },
			func() { proof.WithdrawalProof = slices.Concat(nodes, nodes[depth:]) },
			func() { proof.WithdrawalProof = releases[(index+1)%len(releases)].Proof.WithdrawalProof },
			func() { nodes[depth] = nil },
			func() {
				nodes[depth] = slices.Clone(nodes[depth])
				nodes[depth][random.IntN(len(nodes[depth]))]++
			},
			func() {
				proof.Withdrawal = absent[index].Proof.Withdrawal
				release.WithdrawalHash, release.Target = absent[index].WithdrawalHash, absent[index].Target
			},
		}[index%13]()
		expected := opstack.VerifyRelease(outputRoot, &release)
		require.Error(t, expected, index%13)
		require.Equal(t, expected, verifier.VerifyRelease(outputRoot, &release))
		require.NoError(t, verifier.VerifyRelease(root, &original))
	}
}

func BenchmarkVerifyRelease(b *testing.B) {
	root, releases := protocoltest.NewReleases(1, 100_000, protocol.Address{1}, protocol.NewAmount(7))
	releases = protocoltest.SortByTrieKey(releases)
	for name, verify := range map[string]func(protocol.Hash, *protocol.Release) error{
		"separately": opstack.VerifyRelease, "with shared nodes": new(opstack.ReleaseVerifier).VerifyRelease,
	} {
		b.Run(name, func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				if err := verify(root, &releases[index%len(releases)]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// newCraftedRelease returns a release under a trie that no chain computes, as a wrong root can have. Each three bytes
// of shape select a node's kind, its number of nibbles and a defect. The hashes link all nodes despite the defects.
func newCraftedRelease(shape []byte) (protocol.Hash, protocol.Release) {
	release := opstack.NewRelease(1, opstack.Withdrawal{Data: []byte{}}, opstack.Proof{})
	var nibbles []byte
	for _, keyByte := range opstack.GetTrieKey(release.WithdrawalHash) {
		nibbles = append(nibbles, keyByte>>4, keyByte&0xf)
	}
	reference, proof := []byte{1}, release.Proof
	for len(shape) >= 3 {
		kind, count, defect := shape[0], min(int(shape[1]), len(nibbles)), int(shape[2])
		items := make([][]byte, 17)
		if shape = shape[3:]; kind%3 == 0 && len(nibbles) > 0 {
			count, items[nibbles[len(nibbles)-1]] = 1, reference
		} else {
			// A path begins with a nibble of flags. One of even length then has a nibble of padding.
			prefix := []byte{kind%3/2*2 + byte(count%2), kind >> 4}
			path := slices.Concat(prefix[:2-count%2], nibbles[len(nibbles)-count:])
			items = [][]byte{nil, reference}
			for pair := range slices.Chunk(path, 2) {
				items[0] = append(items[0], pair[0]<<4|pair[1])
			}
		}
		nibbles = nibbles[:len(nibbles)-count]
		node, _ := rlp.EncodeToBytes(items) // A list of strings has an encoding.
		if defect >= 128 {
			node[defect%128%len(node)] ^= kind
		}
		reference, proof.WithdrawalProof = crypto.Keccak256(node), slices.Insert(proof.WithdrawalProof, 0, node)
	}
	copy(proof.OutputRootProof.MessagePasserStorageRoot[:], reference)
	return proof.OutputRootProof.Hash(), release
}

func FuzzReleaseVerifierAndPackingAgreeWithVerifyRelease(f *testing.F) {
	validShape := []byte{2, 60, 0, 0, 0, 0, 1, 3, 0}
	root, release := newCraftedRelease(validShape)
	require.NoError(f, opstack.VerifyRelease(root, &release))
	f.Add(validShape, []byte{2, 0, 0, 1, 64, 0, 1, 0, 0})
	f.Add([]byte{2, 63, 0, 0, 0, 130}, validShape)
	f.Fuzz(func(t *testing.T, firstShape, secondShape []byte) {
		var verifier opstack.ReleaseVerifier
		var packer protocol.ReleasePacker
		for index, shape := range [][]byte{firstShape, secondShape, firstShape} {
			root, release := newCraftedRelease(shape[:min(len(shape), 3*65)])
			packer.AppendRelease(release)
			unpacked, err := protocol.UnpackReleases(packer.GetEncoded(), index+1)
			require.NoError(t, err)
			require.Equal(t, opstack.VerifyRelease(root, &release), verifier.VerifyRelease(root, &unpacked[index]))
		}
	})
}
