package executor

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAttestationIsHealthyOnlyWithNodesOfItsOwnChain(t *testing.T) {
	f := newFixture(t)
	genesis := f.node.Domain.Genesis
	checkHealth := func() error {
		reader, err := newTraceReader(&f.config, new(genesis), simulatedLayout)
		require.NoError(t, err)
		defer reader.nodes.Close()
		system := newAttestation(reader, slog.New(slog.DiscardHandler))
		go system.run(t.Context())
		return system.health.RequestRound(t.Context())
	}
	require.NoError(t, checkHealth())
	genesis.GenesisRoot[0]++
	require.ErrorContains(t, checkHealth(), "follows another chain")
}
