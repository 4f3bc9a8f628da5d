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
		system, err := newAttestation(&f.config, new(genesis), slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		go system.Run(t.Context())
		return system.health.RequestRound(t.Context())
	}
	require.NoError(t, checkHealth())
	genesis.GenesisRoot[0]++
	require.ErrorContains(t, checkHealth(), "follows another chain")
}
