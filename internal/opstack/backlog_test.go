package opstack_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/harness/rollupproxy"
	"arbiter/internal/opstack"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

// BenchmarkBacklog has four agents read 256 epochs of 8 segments from one node that lacks rollup_getEpochs.
func BenchmarkBacklog(b *testing.B) {
	const epochCount = 256
	rollup := rolluptest.NewNode(b, func(genesis *protocol.Genesis) {
		genesis.BlocksPerEpoch = 8
		genesis.BlocksPerSegment = 1
	})
	rollup.Config.EpochLimit = epochCount
	rollup.Start(b)
	rollup.WaitForEpoch(b, epochCount)
	proxy, err := rollupproxy.Listen(rollup.URL, &rollup.Domain.Genesis)
	require.NoError(b, err)
	defer proxy.Close()
	proxy.SetFaults(rollupproxy.Faults{HidesEpochs: true, MaxBatchSize: 4})
	readBacklog := func() error {
		node := opstack.Dialer{}.NewNode(proxy.URL, &rollup.Domain.Genesis)
		defer node.Close()
		for readCount := 0; readCount < epochCount; {
			epochs, err := node.GetEpochs(b.Context(), protocol.Uint64(readCount+1), epochCount)
			if err != nil {
				return err
			}
			readCount += len(epochs)
		}
		return nil
	}
	for b.Loop() {
		var agents errgroup.Group
		for range 4 {
			agents.Go(readBacklog)
		}
		require.NoError(b, agents.Wait())
	}
}
