package tournament

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol/protocoltest"
)

func TestListedProofHasNoPadding(t *testing.T) {
	h := newVersion2Harness(t, protocoltest.WithLatestRules)
	release := h.resolveWithdrawals(20)[0]
	expected := slices.Clone(release.Proof.WithdrawalProof)
	release.Proof.WithdrawalProof = append(release.Proof.WithdrawalProof, []byte{})
	h.requireAccepted(h.makeReleaseFrom("bridge", release))
	require.Equal(t, expected, h.archive.GetRelease(release.WithdrawalHash).Proof.WithdrawalProof)
	require.Equal(t, expected, h.archive.GetReleases(1, 1).Items[0].Proof.WithdrawalProof)
}
