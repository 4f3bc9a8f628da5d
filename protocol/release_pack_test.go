package protocol_test

import (
	"math"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

// newPackableReleases returns releases that set and clear each flag of the packed encoding.
func newPackableReleases() []protocol.Release {
	_, releases := protocoltest.NewReleases(1, 5, protocol.Address{1}, protocol.AmountFromBytes([32]byte{0xff, 31: 1}))
	releases = protocoltest.SortByTrieKey(releases)
	releases[1].Proof.Withdrawal.Sender = releases[1].Target
	releases[1].Proof.Withdrawal.Data = []byte{1, 2, 3}
	releases[2].Target, releases[2].Epoch, releases[2].Nonce = protocol.Address{2}, 2, math.MaxUint64
	releases[3].Proof, releases[3].Imported = nil, true
	return releases
}

func TestPackedReleasesShareTheirNodes(t *testing.T) {
	_, releases := protocoltest.NewReleases(1, 1000, protocol.Address{1}, protocol.NewAmount(1e18))
	for _, test := range []struct {
		releases     []protocol.Release
		maxItemBytes int
	}{{protocoltest.SortByTrieKey(releases), 210}, {releases, 1000}, {newPackableReleases(), 500}} {
		packed := protocol.PackReleases(test.releases...)
		require.Less(t, len(packed), test.maxItemBytes*len(test.releases))
		unpacked, err := protocol.UnpackReleases(packed, len(test.releases))
		require.NoError(t, err)
		require.Equal(t, test.releases, unpacked)
		_, err = protocol.UnpackReleases(packed, len(test.releases)-1)
		require.ErrorContains(t, err, "the list has over")
	}
}

// A faulty voter can put any number of padding nodes in the log, and the replicas must still read their own list.
func TestPackingDropsExcessivePadding(t *testing.T) {
	release := newPackableReleases()[0]
	path := release.Proof.WithdrawalProof
	release.Proof.WithdrawalProof = slices.Concat(path, make([]hexutil.Bytes, 1000))
	unpacked, err := protocol.UnpackReleases(protocol.PackReleases(release, release), 2)
	require.NoError(t, err)
	require.Len(t, unpacked[1].Proof.WithdrawalProof, 65)
	require.Equal(t, path, unpacked[1].Proof.WithdrawalProof[:len(path)])
}

func TestBatchHasOneTo1024Releases(t *testing.T) {
	domain := newDomain(t, newGenesis())
	for count, isValid := range map[int]bool{0: false, 1: true, 1024: true, 1025: false} {
		batch := &protocol.ReleaseBatch{Releases: make([]protocol.Release, count)}
		submission := &protocol.Submission{ReleaseBatch: batch}
		require.Equal(t, isValid, domain.CheckShape(submission) == nil, count)
		_, err := protocol.DecodeSubmission(encodeSubmission(t, submission))
		require.Equal(t, count <= protocol.MaxBatchReleaseCount, err == nil, count)
	}
}
