package certify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/tournament"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

func TestRestoredRootWithoutCheckpointsNeedsACertificateOfConfiguredSigners(t *testing.T) {
	d := protocoltest.NewDeployment(t, protocoltest.WithLatestRules)
	voter := protocol.GenerateSigner()
	claim := d.ComputeChild(d.GetGenesisClaim())
	root := protocol.Root{Epoch: 1, Root: claim.GetRoot(), ClaimID: claim.ID, L2BlockNumber: d.Domain.EpochEndBlock(1)}
	root.Signatures = []protocol.Signature{voter.SignDigest(d.Domain.HashRoot(root))}
	store := tournament.NewMemoryStore()
	record := &protocol.BridgeRecord{GenesisHash: d.Domain.GenesisHash, Roots: []protocol.Root{root}}
	require.NoError(t, tournament.Open(d.Domain, store).Reconcile(record, 1000))
	archive := tournament.NewArchive(d.Domain, store)
	restored := *archive.GetRoot(1)
	newSigners := []protocol.Address{{1}}

	require.False(t, newTrustedClaims(d.Domain, newSigners, nil).isLinked(archive, restored))
	claims := newTrustedClaims(d.Domain, newSigners, []protocol.Address{voter.Address()})
	require.True(t, claims.isLinked(archive, restored))
	restored.Root[0]++
	require.False(t, claims.isLinked(archive, restored), "a wrong root has the trusted claim ID")
}
