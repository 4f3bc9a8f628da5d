package opstack_test

import (
	"math/rand/v2"
	"slices"
	"testing"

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
