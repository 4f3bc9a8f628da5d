package certify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/tournament"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

func TestRestoredRootWithoutCheckpointsMustBeConfigured(t *testing.T) {
	d := protocoltest.NewDeployment(t, protocoltest.WithLatestRules)
	claim := d.ComputeChild(d.GetGenesisClaim())
	root := protocol.Root{Epoch: 1, Root: claim.GetRoot(), ClaimID: claim.ID, L2BlockNumber: d.Domain.EpochEndBlock(1)}
	store := tournament.NewMemoryStore()
	record := &protocol.BridgeRecord{GenesisHash: d.Domain.GenesisHash, Roots: []protocol.Root{root}}
	require.NoError(t, tournament.Open(d.Domain, store).Reconcile(record, 1000))
	archive := tournament.NewArchive(d.Domain, store)
	restored := *archive.GetRoot(1)

	require.False(t, newTrustedClaims(d.Domain, nil).isLinked(archive, restored))
	claims := newTrustedClaims(d.Domain, []protocol.Root{root})
	require.True(t, claims.isLinked(archive, restored))
	restored.Root[0]++
	require.False(t, claims.isLinked(archive, restored), "a wrong root has the trusted claim ID")
}
