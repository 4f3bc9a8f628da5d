package sealer_test

import (
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/agent/agenttest"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/service"
	"arbiter/internal/sealer"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

func TestSealersResealVoidedEpochsWithTheNextKey(t *testing.T) {
	rollup := agenttest.NewEnvironment(t, time.Hour)
	rollup.SafeEpoch.Store(3)
	deployment := nodetest.NewDeployment(t, protocoltest.WithLatestRules, func(genesis *protocol.Genesis) {
		genesis.NoticePeriodMs = 1
	})
	server := nodetest.Start(t, deployment.Domain)
	directory := t.TempDir()
	settings := sealer.DefaultConfig()
	settings.Genesis = config.Path(filepath.Join(directory, "genesis.toml"))
	settings.ArbiterURLs = []string{server.URL}
	settings.RollupURLs = []string{rollup.Config.RollupURL}
	settings.Key = keys.NewFile(filepath.Join(directory, "key.json"))
	require.NoError(t, config.SaveGenesis(string(settings.Genesis), deployment.Domain.Genesis))
	require.NoError(t, settings.Key.Create(deployment.Sequencer))
	var sealers sync.WaitGroup
	t.Cleanup(sealers.Wait)
	for range 2 {
		runtime := service.NewRuntime(slog.New(slog.NewTextHandler(t.Output(), nil)))
		sealers.Go(func() { assert.NoError(t, sealer.Run(t.Context(), settings, runtime)) })
	}
	waitForSealedEpoch := func(expected protocol.Uint64) {
		t.Helper()
		require.Eventually(t, func() bool {
			summary, err := server.Client.GetSummary(t.Context())
			return err == nil && summary.SealedEpoch == expected
		}, time.Minute, 10*time.Millisecond)
	}
	waitForSealedEpoch(3)

	revocation := &protocol.Revocation{Keys: []protocol.Address{deployment.Sequencer.Address()}, Compromised: true}
	server.Submit(t, deployment.SignGovernance(protocol.Governance{Number: 1, Revoke: revocation}))
	waitForSealedEpoch(0)

	successor := protocol.GenerateSigner()
	require.NoError(t, keys.NewFile(filepath.Join(directory, "next.json")).Create(successor))
	parameters := deployment.Domain.GetInitialRules().Parameters
	parameters.Sequencer = successor.Address()
	server.Submit(t, deployment.SignGovernance(protocol.Governance{Number: 2, Change: &parameters}))
	waitForSealedEpoch(3)
	rollup.SafeEpoch.Store(4)
	waitForSealedEpoch(4)
}
