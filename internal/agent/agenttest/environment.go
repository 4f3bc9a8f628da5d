// Package agenttest runs agents inside a test process, against a real replica and a model rollup node.
package agenttest

import (
	"context"
	"log/slog"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/agent"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	maxEpoch             = 1000
	maxEpochsPerResponse = 64
)

// Environment is everything that an agent connects to.
type Environment struct {
	*nodetest.Deployment
	*nodetest.Server
	Config agent.Config
	// Claims holds the correct claim of each epoch from 0.
	Claims []nodetest.Claim
	// SafeEpoch is the last epoch that the rollup node serves. Initially it serves all of Claims.
	SafeEpoch atomic.Uint64

	t *testing.T
}

// NewEnvironment starts a replica and a rollup node, which stop when the test ends.
func NewEnvironment(t *testing.T, window time.Duration) *Environment {
	deployment := nodetest.NewDeployment(t, func(genesis *protocol.Genesis) {
		genesis.WindowMs = protocol.Uint64(window.Milliseconds())
		genesis.GenesisRoot = opstack.OutputRootProof{}.Hash()
	})
	e := &Environment{Deployment: deployment, Server: nodetest.Start(t, deployment.Domain), t: t}
	e.Claims = append(e.Claims, e.GetGenesisClaim())
	for epoch := range maxEpoch {
		e.Claims = append(e.Claims, e.ComputeChild(e.Claims[epoch]))
	}
	e.SafeEpoch.Store(maxEpoch)

	handler := rpc.NewServer()
	require.NoError(t, handler.RegisterName("optimism", rollupAPI{e}))
	require.NoError(t, handler.RegisterName("rollup", rollupAPI{e}))
	rollup := httptest.NewServer(handler)
	t.Cleanup(rollup.Close)
	genesisPath := filepath.Join(t.TempDir(), "genesis.toml")
	require.NoError(t, config.SaveGenesis(genesisPath, e.Domain.Genesis))
	e.Config = agent.Config{Genesis: config.Path(genesisPath), RollupURL: rollup.URL}
	e.Config.ArbiterURLs = []string{e.URL}
	return e
}

type rollupAPI struct{ environment *Environment }

// SyncStatus reports the end of SafeEpoch as finalized.
func (r rollupAPI) SyncStatus() (status opstack.SyncStatus) {
	status.FinalizedL1.Hash = protocol.Hash{1}
	status.FinalizedL2.Number = r.environment.SafeEpoch.Load() * uint64(r.environment.Domain.BlocksPerEpoch)
	return status
}

// OutputAtBlock serves the last block of a segment. The model's state root is the previous output root.
func (r rollupAPI) OutputAtBlock(block protocol.Uint64) (output opstack.Output) {
	e := r.environment
	if block > 0 {
		claim := e.Claims[e.Domain.EpochOfBlock(block)]
		roots := append([]protocol.Hash{claim.ParentRoot}, claim.Checkpoints...)
		output.StateRoot = roots[(block-1)%e.Domain.BlocksPerEpoch/e.Domain.BlocksPerSegment]
	}
	output.BlockRef.Number = uint64(block)
	output.OutputRoot = output.GetProof().Hash()
	output.SyncStatus = new(r.SyncStatus())
	return output
}

// GetEpochs serves the checkpoints of the safe epochs.
func (r rollupAPI) GetEpochs(firstEpoch, count protocol.Uint64) (epochs []opstack.Epoch) {
	lastEpoch := min(firstEpoch+min(count, maxEpochsPerResponse)-1, protocol.Uint64(r.environment.SafeEpoch.Load()))
	for epoch := firstEpoch; epoch <= lastEpoch; epoch++ {
		checkpoints := protocol.HashesToBytes(r.environment.Claims[epoch].Checkpoints)
		epochs = append(epochs, opstack.Epoch{Seal: r.environment.getSeal(epoch), Checkpoints: checkpoints})
	}
	return epochs
}

func (e *Environment) getSeal(epoch protocol.Uint64) protocol.Seal { return *e.SignSeal(epoch).Seal }

// RequireAccepted sends the submissions one after another.
func (e *Environment) RequireAccepted(submissions ...*protocol.Submission) {
	e.t.Helper()
	for _, submission := range submissions {
		_, err := e.Client.Submit(e.t.Context(), submission)
		require.NoError(e.t, err)
	}
}

// BondIdentity returns a new identity with one bond.
func (e *Environment) BondIdentity() *protocol.Signer {
	signer := protocol.GenerateSigner()
	e.RequireAccepted(e.SignBond(signer.Address()))
	return signer
}

// StartService calls run until the test ends.
func (e *Environment) StartService(run func(context.Context, *service.Runtime) error) *service.Runtime {
	runtime := service.NewRuntime(slog.New(slog.NewTextHandler(e.t.Output(), nil)))
	exited := make(chan error)
	go func() { exited <- run(e.t.Context(), runtime) }()
	e.t.Cleanup(func() { assert.ErrorIs(e.t, <-exited, context.Canceled) })
	return runtime
}

// WaitUntil fails the test unless the condition becomes true.
func (e *Environment) WaitUntil(condition func() bool) {
	e.t.Helper()
	require.Eventually(e.t, condition, 30*time.Second, 5*time.Millisecond)
}
