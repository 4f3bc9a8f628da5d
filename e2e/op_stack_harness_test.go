package e2e

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/ops/devnet/opgeth"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/connect"
)

var buildOpGeth = sync.OnceValues(func() (string, error) {
	return opgeth.BuildBinary(context.Background(), io.Discard)
})

// buildGethBinaries must precede the start of a test's timeout.
func buildGethBinaries(t *testing.T) (gethBinary, opGethBinary string) {
	t.Helper()
	opGethBinary, err := buildOpGeth()
	require.NoError(t, err)
	return l1test.GetGethBinary(t), opGethBinary
}

// newOpStackOptions returns a deployment whose chain builds an epoch of four blocks every second.
func newOpStackOptions() deployment.Options {
	options := newQuickOptions()
	options.Genesis.BlocksPerEpoch = 4
	options.Genesis.BlocksPerSegment = 2
	return options
}

// startOpStackHarness starts geth, three op-geth nodes and the services. Those need more than the two cores that a
// parallel test gets, so no test of such a chain is parallel.
func startOpStackHarness(t *testing.T, options deployment.Options, services ...deployment.Service) *l1Harness {
	t.Helper()
	gethBinary, opGethBinary := buildGethBinaries(t)
	devnet.EnableL1(&options)
	ctx := newHangContext(t)
	network, err := devnet.OpenWithL2(ctx, devnettest.GetBinary(t), opGethBinary, t.TempDir(), options)
	require.NoError(t, err)
	h := newNetworkHarness(ctx, t, network, network.L2.RollupURLs)
	h.startL1(gethBinary)
	require.NoError(t, h.Start(ctx, services...))
	h.L2.StartBlocks(slog.New(slog.NewTextHandler(t.Output(), nil)))
	return h
}

// newNetworkHarness takes ownership of network.
func newNetworkHarness(ctx context.Context, t *testing.T, network *devnet.Devnet, rollupURLs []string) *l1Harness {
	t.Cleanup(func() {
		devnettest.CheckLogs(t, network.Processes...)
		assert.NoError(t, network.Close())
	})
	h := &l1Harness{harness: &harness{Devnet: network, t: t, ctx: ctx}}
	h.rollup = h.connectRollup(rollupURLs...)
	return h
}

func (h *harness) connectRollup(urls ...string) *opstack.Client {
	rollup, err := connect.NewRollupClient(urls, h.GetEndpoints().ArbiterCA, &h.Domain.Genesis)
	require.NoError(h.t, err)
	h.t.Cleanup(rollup.Close)
	return rollup
}
