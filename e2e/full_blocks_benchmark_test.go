package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/withdrawalload"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/platform/config"
)

// BenchmarkFullBlocks sends 1,000 withdrawals a second for a minute, each in its own call, to three rollup nodes whose
// one-second blocks also have 30,000 generated transfers. Run it with -benchtime 1x -v.
func BenchmarkFullBlocks(b *testing.B) {
	const rate, count = 1000, 60_000
	options := devnet.DefaultOptions()
	options.Genesis.BlocksPerEpoch, options.Genesis.BlocksPerSegment = 3600, 60
	options.Rollup.EpochInterval = config.Duration(time.Hour)
	options.Counts[deployment.Rollup] = 3
	options.Rollup.Chain.Accounts, options.Rollup.Chain.TransfersPerBlock = 4_000_000, 30_000
	network := devnettest.OpenDevnet(b, options)
	require.NoError(b, network.Start(b.Context(), deployment.Node, deployment.Rollup))
	funder, err := network.GetAdminKey(deployment.UserKey).Load()
	require.NoError(b, err)
	sent, err := withdrawalload.Run(b.Context(), withdrawalload.Options{
		URLs: network.GetNetwork().GetL2URLs(), ChainID: network.Domain.ChainID, Funder: funder, Seed: 1,
		Count: count, Rate: rate,
	})
	require.NoError(b, err)
	var latencies []time.Duration
	for _, withdrawal := range sent {
		latencies = append(latencies, withdrawal.Latency)
	}
	slices.Sort(latencies)
	b.Logf("p50 %v, p99 %v, worst %v", latencies[count/2], latencies[count*99/100], latencies[count-1])
	for _, process := range network.GetProcesses(deployment.Rollup) {
		usage := process.GetUsage()
		b.Logf("%s: %v of CPU time, %d MiB", process.Name, usage.CPUTime, usage.PeakRSSBytes>>20)
	}
}
