package sealer_test

import (
	"errors"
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

func newSettings(t *testing.T, deployment *nodetest.Deployment, arbiterURL, rollupURL string) sealer.Config {
	directory := t.TempDir()
	settings := sealer.DefaultConfig()
	settings.Genesis = config.Path(filepath.Join(directory, "genesis.toml"))
	settings.ArbiterURLs = []string{arbiterURL}
	settings.RollupURLs = []string{rollupURL}
	settings.Key = keys.NewFile(filepath.Join(directory, "key.json"))
	require.NoError(t, config.SaveGenesis(string(settings.Genesis), deployment.Domain.Genesis))
	require.NoError(t, settings.Key.Create(deployment.Sequencer))
	return settings
}

func TestSealersResealVoidedEpochsWithTheNextKey(t *testing.T) {
	rollup := agenttest.NewEnvironment(t, time.Hour)
	rollup.SafeEpoch.Store(3)
	deployment := nodetest.NewDeployment(t, protocoltest.WithLatestRules, func(genesis *protocol.Genesis) {
		genesis.NoticePeriodMs = 1
		genesis.GenesisRoot = rollup.Domain.GenesisRoot
	})
	server := nodetest.Start(t, deployment.Domain)
	settings := newSettings(t, deployment, server.URL, rollup.Config.RollupURL)
	directory := filepath.Dir(string(settings.Genesis))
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

func TestSealerSealsNothingFromTheNodeOfAnotherChain(t *testing.T) {
	rollup := agenttest.NewEnvironment(t, time.Hour)
	rollup.SafeEpoch.Store(3)
	deployment := nodetest.NewDeployment(t, func(genesis *protocol.Genesis) { genesis.GenesisRoot = protocol.Hash{7} })
	server := nodetest.Start(t, deployment.Domain)
	settings := newSettings(t, deployment, server.URL, rollup.Config.RollupURL)
	runtime := service.NewRuntime(slog.New(slog.NewTextHandler(t.Output(), nil)))
	var sealers sync.WaitGroup
	t.Cleanup(sealers.Wait)
	sealers.Go(func() { assert.NoError(t, sealer.Run(t.Context(), settings, runtime)) })
	hasFinishedRound := func() bool { return !errors.Is(runtime.CheckReadiness(), service.ErrStarting) }
	require.Eventually(t, hasFinishedRound, time.Minute, 10*time.Millisecond)
	summary, err := server.Client.GetSummary(t.Context())
	require.NoError(t, err)
	require.Zero(t, summary.SealedEpoch)
	require.ErrorContains(t, runtime.CheckReadiness(), "follows another chain")
}
