// Package rolluptest runs a small rollup node inside a test process.
package rolluptest

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup"
	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

// Timeout bounds each wait for a node, and PollInterval is the time between two checks.
const (
	Timeout      = time.Minute
	PollInterval = 5 * time.Millisecond
)

// Node is a deployment's genesis and keys, and the configuration of its rollup node.
type Node struct {
	// Config may be changed while the node is stopped. At first it produces 3 epochs at once and does not seal.
	Config rollup.Config
	Domain *protocol.Domain
	// User is funded.
	User, Sequencer, Executor *protocol.Signer
	URL                       string
	Client                    *opstack.Client
	// Run is the function that Start calls.
	Run func(context.Context, rollup.Config, *service.Runtime) error
}

// NewNode returns a stopped node with 3 segments of 4 blocks, unless changes set other values.
func NewNode(t testing.TB, changes ...func(*protocol.Genesis)) *Node {
	t.Helper()
	n := &Node{
		Config: rollup.DefaultConfig(), Run: rollup.Run,
		User: protocol.GenerateSigner(), Sequencer: protocol.GenerateSigner(), Executor: protocol.GenerateSigner(),
	}
	n.Config.DataDir = config.Path(t.TempDir())
	n.Config.RPCListen = FindFreeAddress(t)
	n.Config.EpochInterval = 0
	n.Config.EpochLimit = 3
	n.Config.Chain.FundedUsers = []protocol.Address{n.User.Address()}
	n.Config.Chain.BlocksPerSnapshot = 5
	root, err := n.Config.Chain.ComputeGenesisRoot()
	require.NoError(t, err)
	genesis := protocol.Genesis{
		ChainID:          901,
		GenesisRoot:      root,
		BlocksPerEpoch:   12,
		BlocksPerSegment: 4,
		WindowMs:         1,
		Bond:             protocol.NewAmount(1),
		Sequencer:        n.Sequencer.Address(),
		Custodian:        n.User.Address(),
		Treasury:         n.User.Address(),
		Executors:        []protocol.Address{n.Executor.Address()},
	}
	for _, change := range changes {
		change(&genesis)
	}
	n.SetGenesis(t, genesis)
	return n
}

// SetGenesis gives a stopped node a new genesis file, and a client for it.
func (n *Node) SetGenesis(t testing.TB, genesis protocol.Genesis) {
	t.Helper()
	n.Config.Genesis = config.Path(filepath.Join(t.TempDir(), "genesis.toml"))
	require.NoError(t, config.SaveGenesis(string(n.Config.Genesis), genesis))
	var err error
	n.Domain, err = protocol.NewDomain(genesis)
	require.NoError(t, err)
	n.URL = "http://" + n.Config.RPCListen
	n.Client, err = opstack.NewClient(n.URL, &genesis)
	require.NoError(t, err)
	t.Cleanup(n.Client.Close)
}

// Clone returns a stopped node of the same chain, with another port and an empty directory.
func (n *Node) Clone(t testing.TB) *Node {
	t.Helper()
	clone := *n
	clone.Config.DataDir = config.Path(t.TempDir())
	clone.Config.RPCListen = FindFreeAddress(t)
	clone.SetGenesis(t, n.Domain.Genesis)
	return &clone
}

// FindFreeAddress returns a loopback address on which nothing listens. Its host is random, so that no other test or
// outgoing connection takes the port while its node is stopped.
func FindFreeAddress(t testing.TB) string {
	t.Helper()
	listener, err := net.Listen("tcp", fmt.Sprintf("127.1.%d.%d:0", rand.N(256), 1+rand.N(254)))
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	return listener.Addr().String()
}

// SaveKey writes a keystore for signer.
func SaveKey(t testing.TB, signer *protocol.Signer) keys.File {
	t.Helper()
	directory := t.TempDir()
	file := keys.File{
		Keystore:     config.Path(filepath.Join(directory, "key.json")),
		PasswordFile: config.Path(filepath.Join(directory, "password")),
	}
	require.NoError(t, file.Create(signer))
	return file
}

// NewRuntime returns a runtime that discards its log.
func NewRuntime() *service.Runtime { return service.NewRuntime(slog.New(slog.DiscardHandler)) }

// StartService calls run in a goroutine until stop is called or the test ends. run must not fail.
func StartService[Config any](
	t testing.TB, run func(context.Context, Config, *service.Runtime) error, settings Config,
) (runtime *service.Runtime, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	runtime = NewRuntime()
	var group sync.WaitGroup
	group.Go(func() { assert.NoError(t, run(ctx, settings, runtime)) })
	t.Cleanup(group.Wait)
	return runtime, func() {
		cancel()
		group.Wait()
	}
}

// Start returns once the node is ready.
func (n *Node) Start(t testing.TB) (stop func()) {
	t.Helper()
	require.NoError(t, n.Config.Validate())
	runtime, stop := StartService(t, n.Run, n.Config)
	require.Eventually(t, func() bool { return runtime.CheckReadiness() == nil }, Timeout, PollInterval)
	n.WaitForEpoch(t, 0)
	return stop
}

// WaitForEpoch returns once the node serves all blocks of epoch.
func (n *Node) WaitForEpoch(t testing.TB, epoch protocol.Uint64) {
	t.Helper()
	require.Eventually(t, func() bool {
		safeEpoch, err := n.Client.GetSafeEpoch(t.Context())
		return err == nil && safeEpoch >= epoch
	}, Timeout, PollInterval)
}

// GetEpoch returns an epoch's seal, and its parent's root followed by its checkpoints.
func (n *Node) GetEpoch(t testing.TB, epoch protocol.Uint64) (protocol.Seal, []protocol.Hash) {
	t.Helper()
	n.WaitForEpoch(t, epoch)
	seals, err := n.Client.GetSeals(t.Context(), epoch, 1)
	require.NoError(t, err)
	parentRoot, err := n.Client.GetEpochRoot(t.Context(), epoch-1)
	require.NoError(t, err)
	checkpoints, err := n.Client.GetCheckpoints(t.Context(), epoch, 1)
	require.NoError(t, err)
	return seals[0], append([]protocol.Hash{parentRoot}, checkpoints[0]...)
}

// GetPath returns the status and the body of an HTTP GET.
func (n *Node) GetPath(t testing.TB, path string) (int, []byte) {
	t.Helper()
	response, err := http.Get(n.URL + path)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, body
}

// GetWitness downloads the witness of a segment.
func (n *Node) GetWitness(t testing.TB, epoch, segment protocol.Uint64) *chain.Witness {
	t.Helper()
	status, body := n.GetPath(t, chain.FormatWitnessPath(epoch, segment))
	require.Equal(t, http.StatusOK, status)
	witness, err := chain.DecodeWitness(body)
	require.NoError(t, err)
	return witness
}
