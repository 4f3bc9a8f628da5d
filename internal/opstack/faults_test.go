package opstack_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/rollupproxy"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

const apiKey = "0123456789abcdef"

var genesis = &protocol.Genesis{AnchorBlock: 10, BlocksPerEpoch: 120, BlocksPerSegment: 2}

// startProxy returns a proxy for an op-node with 10 finalized epochs.
func startProxy(t *testing.T, faults rollupproxy.Faults) *rollupproxy.Proxy {
	proxy, err := rollupproxy.Listen(opstack.ServeOpNode(t, genesis.EpochEndBlock(10)), genesis)
	require.NoError(t, err)
	t.Cleanup(proxy.Close)
	proxy.SetFaults(faults)
	return proxy
}

func newClient(t *testing.T, proxies ...*rollupproxy.Proxy) *opstack.Client {
	var urls []string
	for _, proxy := range proxies {
		urls = append(urls, proxy.URL+"/v2/"+apiKey)
	}
	client, err := opstack.NewFailoverClient(urls, genesis)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

// requireEpochs reads epochs 1 to lastEpoch with calls that are each cancelled after callTimeout.
func requireEpochs(t *testing.T, client *opstack.Client, lastEpoch protocol.Uint64, callTimeout time.Duration) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for epoch := protocol.Uint64(1); epoch <= lastEpoch; {
		var epochs [][]protocol.Hash
		require.NoError(t, service.WaitUntil(ctx, time.Millisecond, func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			epochs, err = client.GetCheckpoints(ctx, epoch, int(lastEpoch-epoch+1))
			return err
		}))
		for _, checkpoints := range epochs {
			require.Len(t, checkpoints, genesis.SegmentCount())
			for segment, checkpoint := range checkpoints {
				block := genesis.SegmentEndBlock(epoch, protocol.Uint64(segment))
				require.Equal(t, opstack.ComputeFakeRoot(block), checkpoint)
			}
			epoch++
		}
	}
}

func TestCheckpointsArriveThroughEveryGateway(t *testing.T) {
	for name, faults := range map[string]rollupproxy.Faults{
		"slow":                {OutputDelay: 25 * time.Millisecond},
		"HTTP 403":            {ForbidsEpochs: true},
		"batch limit":         {MaxBatchSize: 3},
		"no batches":          {MaxBatchSize: 1},
		"rate limit":          {CallsPerSecond: 150},
		"closing connections": {CloseInterval: 5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireEpochs(t, newClient(t, startProxy(t, faults)), 10, time.Minute)
		})
	}
}

func TestCheckpointsArriveIfNoTwoConsecutiveRequestsSucceed(t *testing.T) {
	requireEpochs(t, newClient(t, startProxy(t, rollupproxy.Faults{CloseInterval: 2})), 2, time.Minute)
}

func TestCancelledCallsKeepTheirOutputs(t *testing.T) {
	t.Parallel()
	proxy := startProxy(t, rollupproxy.Faults{OutputDelay: 70 * time.Millisecond, IsSerial: true})
	requireEpochs(t, newClient(t, proxy), 1, 2*time.Second)
}

func TestTimeoutGrowsUntilTheNodeAnswers(t *testing.T) {
	t.Parallel()
	client := newClient(t, startProxy(t, rollupproxy.Faults{OutputDelay: 2200 * time.Millisecond}))
	root, err := client.GetEpochRoot(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, opstack.ComputeFakeRoot(genesis.AnchorBlock), root)
}

func TestOutputsAreReadAheadAndSafeBlocksAreIgnored(t *testing.T) {
	proxy := startProxy(t, rollupproxy.Faults{ForkBlock: genesis.EpochEndBlock(1)})
	client := newClient(t, proxy)
	_, err := client.GetCheckpoints(t.Context(), 1, 1)
	require.ErrorIs(t, err, opstack.ErrLagging)
	_, err = client.GetEpochRoot(t.Context(), 1)
	require.ErrorIs(t, err, opstack.ErrLagging)

	proxy.SetFaults(rollupproxy.Faults{})
	earlierCount := proxy.CountOutputs()
	requireEpochs(t, client, 1, time.Minute)
	require.Less(t, proxy.CountOutputs()-earlierCount, 10)
}

func TestOutputsOfTwoChainsAreNeverMixed(t *testing.T) {
	fork := rollupproxy.Faults{ForkBlock: 1, FinalizesFork: true, FirstRetainedBlock: genesis.SegmentEndBlock(1, 1)}
	proxy := startProxy(t, fork)
	client := newClient(t, proxy)
	_, err := client.GetCheckpoints(t.Context(), 1, 1)
	require.ErrorIs(t, err, opstack.ErrPruned)

	proxy.SetFaults(rollupproxy.Faults{})
	_, err = client.GetCheckpoints(t.Context(), 1, 1)
	require.ErrorIs(t, err, opstack.ErrHistoryChanged)
	requireEpochs(t, client, 1, time.Minute)
}

func TestOneFaultyNodeOfThreeIsOutvoted(t *testing.T) {
	for name, faults := range map[string]rollupproxy.Faults{
		"down": {CloseInterval: 1}, "silent": {IsSilent: true}, "lagging": {ForkBlock: 1},
		"pruned": {FirstRetainedBlock: 1000}, "forked": {ForkBlock: 1, FinalizesFork: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			slow := rollupproxy.Faults{OutputDelay: 50 * time.Millisecond}
			client := newClient(t, startProxy(t, faults), startProxy(t, slow), startProxy(t, slow))
			root, err := client.GetEpochRoot(t.Context(), 1)
			require.NoError(t, err)
			require.Equal(t, opstack.ComputeFakeRoot(genesis.EpochEndBlock(1)), root)
		})
	}
}

func TestErrorsHideTheAPIKey(t *testing.T) {
	unreachable, err := rollupproxy.Listen(startProxy(t, rollupproxy.Faults{CloseInterval: 1}).URL, genesis)
	require.NoError(t, err)
	defer unreachable.Close()
	for _, proxy := range []*rollupproxy.Proxy{startProxy(t, rollupproxy.Faults{CloseInterval: 1}), unreachable} {
		_, err := newClient(t, proxy).GetCheckpoints(t.Context(), 1, 1)
		require.ErrorContains(t, err, proxy.URL)
		require.NotContains(t, err.Error(), apiKey)
	}
}

func TestInputsAreReportedAgainAsSoonAsAGatewayStopsRefusingThem(t *testing.T) {
	rollup := rolluptest.NewNode(t)
	rollup.Start(t)
	rollup.WaitForEpoch(t, 1)
	proxy, err := rollupproxy.Listen(rollup.URL, &rollup.Domain.Genesis)
	require.NoError(t, err)
	t.Cleanup(proxy.Close)
	node := opstack.Dialer{}.NewNode(proxy.URL, &rollup.Domain.Genesis)
	t.Cleanup(node.Close)
	for _, isRefused := range []bool{false, true, false} {
		proxy.SetFaults(rollupproxy.Faults{ForbidsEpochs: isRefused})
		var epochs []opstack.FinalizedEpoch
		require.Eventually(t, func() bool {
			epochs, err = node.GetEpochs(t.Context(), 1, 1)
			return err == nil
		}, rolluptest.Timeout, rolluptest.PollInterval)
		require.Equal(t, isRefused, epochs[0].InputsRoot == nil)
	}
}
