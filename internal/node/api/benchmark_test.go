package api_test

import (
	"math"
	"net/http/httptest"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/node/nodetest"
	"arbiter/protocol"
)

const callerCount = 256

// runCallers reports the CPU time of client and server together, which a busy machine distorts less than elapsed time.
func runCallers(b *testing.B, call func() error) {
	getCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	b.ReportAllocs()
	b.SetParallelism(max(1, callerCount/runtime.GOMAXPROCS(0)))
	b.ResetTimer()
	start := getCPUTime()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			if err := call(); err != nil {
				b.Error(err)
			}
		}
	})
	b.ReportMetric(float64((getCPUTime()-start).Microseconds())/float64(b.N), "cpu-us/op")
	b.StopTimer()
}

// constantService answers as a replica at genesis does, through go-ethereum's server.
type constantService struct {
	config protocol.Config
	root   protocol.Root
}

func (s constantService) GetConfig() protocol.Config                    { return s.config }
func (s constantService) GetRoot(string, protocol.Uint64) protocol.Root { return s.root }
func (s constantService) Ping() bool                                    { return true }

// BenchmarkDispatch compares this server with go-ethereum's on a local read. See journal/rpc-server.md.
func BenchmarkDispatch(b *testing.B) {
	chain, ethereumServer := nodetest.StartChain(b), rpc.NewServer()
	config, err := chain.Client.GetConfig(b.Context())
	require.NoError(b, err)
	root, err := chain.Client.GetLatestRoot(b.Context())
	require.NoError(b, err)
	require.NoError(b, ethereumServer.RegisterName("arbiter", constantService{config, root}))
	httpServer := httptest.NewServer(ethereumServer.WebsocketHandler(nil))
	defer httpServer.Close()
	defer ethereumServer.Stop()

	for name, url := range map[string]string{"arbiter": chain.URL, "go-ethereum": httpServer.URL} {
		b.Run(name, func(b *testing.B) {
			c := nodetest.OpenClient(b, client.Options{Endpoints: []string{url}})
			runCallers(b, func() error { _, err := c.GetRecentRoot(b.Context()); return err })
		})
	}
}

func BenchmarkLinearizableRead(b *testing.B) {
	chain := nodetest.StartChain(b)
	runCallers(b, func() error { _, err := chain.Client.GetLatestRoot(b.Context()); return err })
}

func BenchmarkPropose(b *testing.B) {
	chain := nodetest.StartChain(b, func(genesis *protocol.Genesis) {
		genesis.BlocksPerEpoch, genesis.MaxExtraProposals = 600, math.MaxUint32
	})
	chain.Submit(b, chain.SignSeal(1))
	proposals := make([]*protocol.Submission, b.N)
	for index := range proposals {
		proposals[index] = chain.SignProposal(chain.Prover, chain.GenerateFaultyChild(chain.Head), 0)
	}
	var sentCount atomic.Int64
	runCallers(
		b,
		func() error { _, err := chain.Client.Submit(b.Context(), proposals[sentCount.Add(1)-1]); return err },
	)
}
