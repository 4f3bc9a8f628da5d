package witness

import (
	"log/slog"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/gateway"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

// BenchmarkBurstOfSmallWitnesses is one node's third of 1,000 workers that start 8 jobs each at once. The node shares
// the process with its clients.
func BenchmarkBurstOfSmallWitnesses(b *testing.B) {
	const workerCount, slotCount, epochCount = 333, 8, 45
	node := rolluptest.NewNode(b, func(g *protocol.Genesis) { g.BlocksPerEpoch, g.BlocksPerSegment = 3600, 60 })
	node.Config.EpochLimit, node.Config.Chain.BlocksPerSnapshot, node.Config.PriorityToken = epochCount, 900, "secret"
	node.Start(b)
	node.WaitForEpoch(b, epochCount)
	url := gateway.FormatPriorityURL(node.URL, gateway.DeriveWorkerToken("secret", protocol.Hash{1}))
	var sources []*Source
	for range workerCount {
		sources = append(sources, NewSource(Options{
			Domain: node.Domain, URLs: []string{url}, IsWorker: true, Logger: slog.New(slog.DiscardHandler),
		}))
	}
	getCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	startCPUTime := getCPUTime()
	for b.Loop() {
		var jobs sync.WaitGroup
		for _, index := range rand.Perm(workerCount * slotCount) {
			jobs.Go(func() {
				request := Request{
					Epoch: protocol.Uint64(1 + index/60), Segment: protocol.Uint64(index % 60), AddWork: func(int) {},
				}
				for _, err := range sources[index%workerCount].ListWitnesses(b.Context(), request) {
					assert.NoError(b, err)
					break
				}
			})
		}
		jobs.Wait()
	}
	b.ReportMetric(float64((getCPUTime()-startCPUTime).Microseconds())/float64(b.N*workerCount*slotCount), "CPU-us/job")
}
