package consensus

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/harness/faultfs"
	"arbiter/internal/harness/memnet"
	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/storage"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/pki/pkitest"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/transport"
	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

const (
	testTimeout            = time.Minute
	pollInterval           = 5 * time.Millisecond
	testElectionTimeout    = 500 * time.Millisecond
	testMinElectionTimeout = 150 * time.Millisecond
)

var countKey = []byte("count")

func TestMain(m *testing.M) { goleak.VerifyTestMain(m, goleak.IgnoreCurrent()) }

// counter is a Machine that counts its commands. It panics if one incarnation applies an entry's commands twice.
type counter struct {
	state      *storage.State
	count      uint64
	time       time.Duration
	appliedIDs map[RequestID]bool
}

func openCounter(state *storage.State, _ *membership.Record) (Machine, error) {
	count, _ := binary.Uvarint(state.Get(countKey))
	return &counter{state: state, count: count, appliedIDs: map[RequestID]bool{}}, nil
}

func (c *counter) ApplyEntry(data []byte) (any, error) {
	header := decodeHeader(data)
	commandCount := uint64(len(data) - EntryHeaderSize)
	if commandCount > 0 && c.appliedIDs[header.ID] {
		panic(fmt.Sprintf("the entry with ID %v is in the log twice", header.ID))
	}
	c.appliedIDs[header.ID] = true
	c.count += commandCount
	c.time = time.Duration(header.NowMs) * time.Millisecond
	c.state.Set(countKey, binary.AppendUvarint(nil, c.count))
	return c.time, nil
}

func (*counter) ApplyMemberChange(_, _ *membership.Record, _ membership.Change) error { return nil }

func (c *counter) SummarizeState() Summary { return Summary{Time: c.time, Details: c.count} }

// PreviewEntries reports that no entry changes ScopePartial, which is empty.
func (*counter) PreviewEntries([]*raftpb.Entry, *AppliedState) bool { return true }

// increment is a Command whose result is the log time of its entry.
type increment func(result any, err error)

func (increment) GetSize() int { return 1 }

func (increment) Encode(encoder *codec.Codec) { encoder.Fixed([]byte{1}) }

func (i increment) Complete(result any, _ int, err error) { i(result, err) }

// testCluster runs hosts on real files and an in-memory network. It needs clocktest.RunTest.
type testCluster struct {
	*testing.T
	authority *pki.Authority
	network   *memnet.Network
	nodes     []*testNode
}

type testNode struct {
	*Host
	cluster  *testCluster
	member   membership.Member
	identity *pki.Identity
	settings Options
	disk     *faultfs.FS
	// wrapDisk, if set, returns the file system of the next start.
	wrapDisk func(vfs.FS) vfs.FS
	// editHandlers, if set, changes the handlers of the next start.
	editHandlers func(*peerapi.Handlers)
	// checksCallers makes the server of the next start apply CheckCertificate.
	checksCallers bool
	// reportsEarlierVersion makes the node's status deny that it answers probes.
	reportsEarlierVersion atomic.Bool
	// socket keeps the address while the host is stopped.
	socket *memnet.Socket
	stop   func()
}

func newTestCluster(t *testing.T, size int) *testCluster {
	c := newStoppedCluster(t, size)
	c.startNodes()
	return c
}

func newStoppedCluster(t *testing.T, size int) *testCluster {
	// The clock stops when the test ends, so goroutines that outlive their node must reach their timeouts before.
	t.Cleanup(func() { time.Sleep(time.Hour) })
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	c := &testCluster{T: t, network: memnet.New(), authority: authority}
	for range size {
		c.addNode()
	}
	c.initializeNodes(protocol.Hash{1}, c.nodes...)
	return c
}

// initializeNodes gives nodes the initial directories of a cluster whose voters they are.
func (c *testCluster) initializeNodes(clusterID protocol.Hash, nodes ...*testNode) {
	var members []membership.Member
	for _, n := range nodes {
		members = append(members, n.member)
	}
	record, err := membership.NewUnsigned(clusterID, members)
	require.NoError(c, err)
	first := storage.Snapshot{Position: storage.Position{Index: 1, Term: 1}, Pairs: func(func(_, _ []byte) bool) {}}
	first.Cluster, err = record.Encode()
	require.NoError(c, err)
	for _, n := range nodes {
		directory, err := storage.OpenDirectory(vfs.Default, n.settings.DataDir)
		require.NoError(c, err)
		require.NoError(c, errors.Join(directory.Initialize(n.member.Name, first), directory.Close()))
	}
}

func (c *testCluster) addNode() *testNode {
	name := fmt.Sprint("member-", len(c.nodes))
	n := &testNode{cluster: c, stop: func() {}}
	n.identity = pkitest.IssueIdentity(c, c.authority, name, pki.RoleReplica)
	n.socket = c.network.Bind()
	n.member = membership.Member{Name: name, Address: n.socket.Address()}
	n.settings = Options{
		Name: name, DataDir: c.TempDir(), OpenMachine: openCounter,
		MinElectionTimeout: testMinElectionTimeout, ElectionTimeout: testElectionTimeout,
		GetRevokedCertificates: func() []protocol.Hash { return nil }, Dialer: c.network.Dial,
		ClientTLS: func(peer string) *tls.Config {
			return n.identity.NewClientConfig(pki.RoleReplica, peer)
		},
		Retention: storage.DefaultRetention, Logger: slog.New(slog.NewTextHandler(c.Output(), nil)).With("host", name),
	}
	c.nodes = append(c.nodes, n)
	c.Cleanup(n.socket.Close)
	c.Cleanup(func() { n.stop() })
	return n
}

func (c *testCluster) startNodes() {
	for _, n := range c.nodes {
		n.start()
	}
	for _, n := range c.nodes {
		n.readCount()
	}
}

func (n *testNode) start() {
	var err error
	n.disk, err = faultfs.OpenSimulated(n.settings.DataDir, filepath.Join(n.cluster.TempDir(), "journal"))
	require.NoError(n.cluster, err)
	n.settings.FS = n.disk
	if n.wrapDisk != nil {
		n.settings.FS = n.wrapDisk(n.disk)
	}
	n.Host, err = New(n.settings)
	require.NoError(n.cluster, err)
	server := transport.NewServer()
	if n.checksCallers {
		server.SetCertificateCheck(n.CheckCertificate)
	}
	handlers := n.GetPeerHandlers()
	handlers.AnswerPing = func(name string, caller peerapi.Status) (peerapi.Status, error) {
		status, err := n.service.answerPing(name, caller)
		status.AnswersProbes = status.AnswersProbes && !n.reportsEarlierVersion.Load()
		return status, err
	}
	if n.editHandlers != nil {
		n.editHandlers(&handlers)
	}
	peerapi.Register(server, pki.RoleReplica, handlers)
	listener := n.socket.Listen()
	serve := func(ctx context.Context) error {
		return server.Serve(ctx, listener, n.identity.NewServerConfig(pki.RoleReplica))
	}
	ctx, cancel := context.WithCancel(context.Background())
	var group errgroup.Group
	group.Go(func() error { return n.Run(ctx, serve) })
	n.stop = func() {
		n.disk.SetConditions(faultfs.Conditions{})
		cancel()
		require.NoError(n.cluster, group.Wait())
	}
}

func (n *testNode) getIncarnation() *Incarnation { return n.supervisor.current.Load() }

// retryWhenReady repeats operation until it succeeds on a ready incarnation.
func (n *testNode) retryWhenReady(operation func(context.Context, *Incarnation) error) {
	n.cluster.Helper()
	ctx, cancel := context.WithTimeout(n.cluster.Context(), testTimeout)
	defer cancel()
	require.NoError(n.cluster, service.WaitUntil(ctx, pollInterval, func() error {
		current, err := n.GetReadyIncarnation()
		if err != nil {
			return err
		}
		return operation(ctx, current)
	}))
}

func (n *testNode) submit(done increment) { _ = n.getIncarnation().SubmitCommands(done) }

func ignoreResult(any, error) {}

// commit returns the number of attempts with an unknown outcome, each of which may have committed too.
func (n *testNode) commit() (unknownCount uint64) {
	n.retryWhenReady(func(ctx context.Context, _ *Incarnation) error {
		result := make(chan error, 1)
		n.submit(func(_ any, err error) { result <- err })
		err := WaitForResult(ctx, result)
		if errors.Is(err, errOutcomeUnknown) {
			unknownCount++
		}
		return err
	})
	return unknownCount
}

func (n *testNode) getCount() uint64 { return n.GetState().Details.(uint64) }

// readCount is a linearizable read.
func (n *testNode) readCount() uint64 {
	n.retryWhenReady(func(ctx context.Context, current *Incarnation) error {
		return current.WaitForBarrier(ctx, ScopeState)
	})
	return n.getCount()
}

func (n *testNode) waitForCount(expected uint64) {
	require.Eventually(n.cluster, func() bool { return n.getCount() == expected }, testTimeout, pollInterval)
}

// findLeader waits for a leader, and returns it and the other nodes.
func (c *testCluster) findLeader() (leader *testNode, others []*testNode) {
	var index int
	require.Eventually(c, func() bool {
		index = slices.IndexFunc(c.nodes, (*testNode).IsLeader)
		return index >= 0
	}, testTimeout, pollInterval)
	return c.nodes[index], slices.Delete(slices.Clone(c.nodes), index, index+1)
}

// newProxy returns a proxy in front of n.
func (n *testNode) newProxy() *tcpproxy.Proxy {
	network := n.cluster.network
	proxy := tcpproxy.Start(network.Listen(), func(ctx context.Context) (net.Conn, error) {
		return network.Dial(ctx, n.member.Address)
	})
	n.cluster.Cleanup(func() { require.NoError(n.cluster, proxy.Close()) })
	return proxy
}

// dial connects to the peer API of n.
func (n *testNode) dial(tlsConfig *tls.Config) (*peerapi.Client, error) {
	return peerapi.Dial(n.cluster.network.Dial, n.member.Address, tlsConfig)
}
