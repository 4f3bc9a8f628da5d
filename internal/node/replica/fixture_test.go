package replica

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"arbiter/internal/harness/faultfs"
	"arbiter/internal/harness/memnet"
	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/node/consensus"
	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/replica/certify"
	"arbiter/internal/node/storage"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/pki/pkitest"
	"arbiter/internal/tournament"
	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

const (
	testTimeout = 30 * time.Second
	// testElectionTimeout is longer than the faults of the tests that expect no election.
	testElectionTimeout = 3 * DefaultElectionTimeout
	// loadInterval exceeds the retention of 10 entries within 0.1 s.
	loadInterval = 10 * time.Millisecond
	pollInterval = 5 * time.Millisecond
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m, goleak.IgnoreCurrent()) }

// testCluster runs replicas on real files and an in-memory network. It needs clocktest.RunTest.
type testCluster struct {
	*testing.T
	domain *protocol.Domain
	// operator is the sequencer, the custodian and the treasury.
	operator  *protocol.Signer
	authority *pki.Authority
	network   *memnet.Network
	nodes     []*testNode
}

type testNode struct {
	*Replica
	transitions *certify.Transitions
	cluster     *testCluster
	member      Member
	settings    Options
	disk        *faultfs.FS
	// socket keeps the address while the replica is stopped.
	socket       *memnet.Socket
	stop         func()
	isNearlyFull atomic.Bool
	// checkStatement is registered for the topic "test".
	checkStatement certify.Check
}

// nearlyFullFS can still append to its files while it refuses to create one.
type nearlyFullFS struct {
	vfs.FS
	isFull *atomic.Bool
}

func (f nearlyFullFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.isFull.Load() {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name, category)
}

func newTestCluster(t *testing.T, size int) *testCluster {
	c := newStoppedCluster(t, size, protocol.LatestRuleVersion)
	c.startNodes()
	return c
}

func (c *testCluster) startNodes() {
	for _, n := range c.nodes {
		n.start()
	}
	c.waitUntilReady(c.nodes...)
}

// newStoppedCluster creates the data directories. A ruleVersion of 0 gives a genesis of arbiter 1.
func newStoppedCluster(t *testing.T, size int, ruleVersion protocol.Uint64) *testCluster {
	// The clock stops when the test ends, so goroutines that outlive their node must reach their timeouts before.
	t.Cleanup(func() { time.Sleep(time.Hour) })
	c := &testCluster{T: t, network: memnet.New(), operator: protocol.GenerateSigner()}
	address := c.operator.Address()
	genesis := protocol.Genesis{
		ChainID: 1, BlocksPerEpoch: 2, BlocksPerSegment: 1, WindowMs: 300, MaxExtraProposals: 1,
		Bond:      protocol.NewAmount(1),
		Sequencer: address, Custodian: address, Treasury: address, Executors: []protocol.Address{address},
	}
	if ruleVersion != 0 {
		genesis.RuleVersion = ruleVersion
		genesis.Vanguards = []protocol.Address{address}
		genesis.FallbackWindowMs = 3_600_000
		genesis.NoticePeriodMs, genesis.MinWindowMs = genesis.WindowMs, genesis.WindowMs
	}
	var err error
	c.domain, err = protocol.NewDomain(genesis)
	require.NoError(t, err)
	c.authority, err = pki.NewAuthority()
	require.NoError(t, err)
	var members []Member
	for range size {
		members = append(members, c.addNode().member)
	}
	for _, n := range c.nodes {
		require.NoError(t, Bootstrap(n.settings.DataDir, BootstrapOptions{
			Domain: c.domain, ClusterID: protocol.Hash{1}, Name: n.member.Name, Members: members,
		}))
	}
	return c
}

func (c *testCluster) addNode() *testNode {
	socket := c.network.Bind()
	name, signer := fmt.Sprint("replica-", len(c.nodes)), protocol.GenerateSigner()
	n := &testNode{
		cluster: c, member: Member{Name: name, Address: socket.Address(), Signer: signer.Address()},
		socket: socket, stop: func() {},
	}
	n.settings = Options{
		Name: name, Domain: c.domain, DataDir: filepath.Join(c.TempDir(), "data"), Signer: signer,
		Dialer:          c.network.Dial,
		ElectionTimeout: testElectionTimeout,
		Retention:       storage.Retention{Interval: 50 * time.Millisecond, PassCount: 10, EntryCount: 10},
		Logger:          slog.New(slog.NewTextHandler(c.Output(), nil)).With("replica", name),
		RootCheck:       certify.CheckOptions{IsDisabled: true},
	}
	n.issueCertificate()
	c.nodes = append(c.nodes, n)
	c.Cleanup(func() {
		n.stop()
		n.socket.Close()
	})
	return n
}

// issueCertificate gives the next start a new certificate.
func (n *testNode) issueCertificate() {
	identity := n.cluster.issueIdentity(n.member.Name, pki.RoleReplica)
	n.settings.ServerTLS = identity.NewServerConfig(pki.RoleReplica, pki.RoleOperator)
	n.settings.ClientTLS = func(peer string) *tls.Config { return identity.NewClientConfig(pki.RoleReplica, peer) }
}

func (c *testCluster) issueIdentity(name string, role pki.Role) *pki.Identity {
	return pkitest.IssueIdentity(c, c.authority, name, role)
}

func (n *testNode) start() {
	c := n.cluster
	var err error
	n.disk, err = faultfs.OpenSimulated(n.settings.DataDir, filepath.Join(c.TempDir(), "journal"))
	require.NoError(c, err)
	n.settings.FS = nearlyFullFS{n.disk, &n.isNearlyFull}
	n.Replica, err = New(n.settings)
	require.NoError(c, err)
	n.RegisterStatement("test", n.checkStatement)
	n.transitions = n.RegisterTransitions(func() error { return nil })
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- n.Run(ctx, n.socket.Listen()) }()
	n.stop = func() {
		n.stop = func() {}
		n.disk.SetConditions(faultfs.Conditions{})
		cancel()
		require.NoError(c, <-result)
	}
}

func (n *testNode) newCommand(submission protocol.Submission) (tournament.Command, error) {
	identified, err := n.cluster.domain.Sign(&submission, n.cluster.operator)
	encoded, _ := submission.AppendBinary(nil)
	return tournament.Command{Identified: identified, Encoded: encoded}, err
}

func (n *testNode) submit(submission protocol.Submission) tournament.Outcome {
	command, err := n.newCommand(submission)
	if err != nil {
		return tournament.Outcome{Err: err}
	}
	result := make(chan tournament.Outcome, 1)
	n.Submit(command, func(outcome tournament.Outcome) { result <- outcome })
	return <-result
}

// commit retries as a client does.
func (n *testNode) commit(submission protocol.Submission) (result protocol.Result) {
	n.cluster.waitUntil(func() error {
		outcome := n.submit(submission)
		result = outcome.Result
		return outcome.Err
	})
	return result
}

func (c *testCluster) newDeposit() protocol.Submission {
	deposit := &protocol.Deposit{Account: c.operator.Address(), Amount: protocol.NewAmount(1)}
	_, _ = rand.Read(deposit.DepositID[:])
	return protocol.Submission{Deposit: deposit}
}

// readSummary is a linearizable read.
func (n *testNode) readSummary() protocol.Summary {
	n.cluster.waitUntil(func() error { return n.WaitForReadIndex(n.cluster.Context()) })
	summary, _ := n.Watch()
	return summary
}

func (c *testCluster) waitUntil(check func() error) {
	c.Helper()
	require.EventuallyWithT(c, func(collect *assert.CollectT) { assert.NoError(collect, check()) }, testTimeout,
		pollInterval)
}

func (c *testCluster) waitUntilReady(nodes ...*testNode) {
	c.Helper()
	for _, n := range nodes {
		c.waitUntil(n.CheckReady)
	}
}

// findLeader waits for a ready leader, and returns it and the other nodes.
func (c *testCluster) findLeader() (leader *testNode, others []*testNode) {
	require.Eventually(c, func() bool {
		leader, others = nil, nil
		for _, n := range c.nodes {
			if status := n.GetStatus(); status.Ready && status.Leader == status.Name {
				leader = n
			} else {
				others = append(others, n)
			}
		}
		return len(others) == len(c.nodes)-1
	}, testTimeout, pollInterval)
	return leader, others
}

func (n *testNode) getIncarnation() *consensus.Incarnation {
	current, _ := n.host.GetIncarnation()
	return current
}

// getHandshake returns a handshake of the running boot.
func (n *testNode) getHandshake() peerapi.HandshakeRequest {
	manifest := n.host.GetDirectory().Manifest()
	start := storage.Progress{Boot: manifest.Boot}
	return peerapi.HandshakeRequest{
		ClusterID: manifest.ClusterID, Start: start, MaxRuleVersion: n.options.MaxRuleVersion,
	}
}

// addMember adds a running replica to the cluster.
func (c *testCluster) addMember(isNonVoting bool) *testNode {
	n := c.addNode()
	n.member.IsNonVoting = isNonVoting
	c.joinNode(n)
	return n
}

// joinNode adds the last result of addNode to the membership, and starts it.
func (c *testCluster) joinNode(n *testNode) {
	admin := c.newAdmin(pki.RoleOperator)
	admin.Addresses = admin.Addresses[:len(admin.Addresses)-1]
	c.waitUntil(func() error {
		_, err := admin.Add(c.Context(), n.member)
		return err
	})
	n.start()
	c.waitUntilReady(n)
}

// crash stops a node without a transfer of its leadership.
func (n *testNode) crash() {
	n.host.GetPeers().Close()
	n.stop()
}

// startDispute leaves two sibling claims pending, so that arbiter time advances without a resolution.
func (n *testNode) startDispute() {
	n.commit(n.cluster.newDeposit())
	n.commit(protocol.Submission{Seal: &protocol.Seal{Epoch: 1}})
	var commands []tournament.Command
	for root := range byte(2) {
		propose := &protocol.Propose{Parent: n.Domain().GenesisHash, Checkpoints: []protocol.Hash{{1}, {root}}}
		command, err := n.newCommand(protocol.Submission{Propose: propose})
		require.NoError(n.cluster, err)
		commands = append(commands, command)
	}
	n.cluster.waitUntil(func() error {
		results := make(chan error, len(commands))
		done := func(outcome tournament.Outcome) { results <- outcome.Err }
		// Both share one entry, so the first claim's window cannot end before the second.
		err := n.getIncarnation().SubmitCommands(&pendingCommand{commands[0], done}, &pendingCommand{commands[1], done})
		if err != nil {
			return err
		}
		return errors.Join(<-results, <-results)
	})
}

// startLoad submits deposits until the returned function is called.
func (n *testNode) startLoad() (stop func()) {
	ctx, cancel := context.WithCancel(n.cluster.Context())
	var group sync.WaitGroup
	group.Go(func() {
		for ctx.Err() == nil {
			n.submit(n.cluster.newDeposit())
			time.Sleep(loadInterval)
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

func (n *testNode) waitForCompaction() {
	require.Eventually(n.cluster, func() bool {
		firstIndex, _ := n.getIncarnation().GetStore().Log.FirstIndex()
		return firstIndex > 30
	}, testTimeout, pollInterval)
}

func (e *entry) encode() []byte {
	encoder := codec.NewEncoder(nil)
	e.visitFields(&encoder)
	return encoder.Encoded()
}

// getDefiniteResult repeats a call that an election has interrupted.
func (c *testCluster) getDefiniteResult(call func() error) (err error) {
	require.Eventually(c, func() bool {
		err = call()
		return !protocol.GetReason(err).IsRetryable()
	}, testTimeout, pollInterval)
	return err
}

// requireRemoval accepts no refusal but that of a repetition after an unknown outcome.
func (c *testCluster) requireRemoval(remove func() error) {
	c.Helper()
	if err := c.getDefiniteResult(remove); err != nil {
		require.ErrorContains(c, err, "the cluster has no member")
	}
}

// requireRefusal repeats an operator's call until its result is definite.
func (c *testCluster) requireRefusal(expected protocol.Reason, call func() (Membership, error)) {
	c.Helper()
	err := c.getDefiniteResult(func() error {
		_, err := call()
		return err
	})
	require.Equal(c, expected, protocol.GetReason(err))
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

func (n *testNode) signDigest(digest protocol.Hash) protocol.Signature {
	signature, err := n.settings.Signer.SignDigestContext(n.cluster.Context(), digest)
	require.NoError(n.cluster, err)
	return signature
}
