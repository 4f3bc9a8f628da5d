package executor

import (
	"context"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/node/api"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/node/replica"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/pki"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

func startWithArbiter(t *testing.T) (*fixture, *nodetest.Server) {
	t.Parallel()
	f := attachFixture(t, rolluptest.NewGovernedNode(t))
	server := nodetest.Start(t, f.node.Domain)
	f.config.ArbiterURLs = []string{server.URL}
	f.config.PublicListen = rolluptest.FindFreeAddress(t)
	return f.startExecutor(t), server
}

func TestExecutorFollowsAChangeOfKey(t *testing.T) {
	f, server := startWithArbiter(t)
	f.requireProof(t, 0)
	successor := protocol.GenerateSigner()
	file := keys.NewFile(filepath.Join(filepath.Dir(string(f.config.Key.Keystore)), "next.json"))
	require.NoError(t, file.Create(successor))
	server.Submit(t, f.node.SignChange(t, func(parameters *protocol.Parameters) {
		parameters.Executors = []protocol.Address{successor.Address()}
	}))
	require.Eventually(t, func() bool {
		info, _ := f.client.GetInfo(t.Context())
		return info.Address == successor.Address()
	}, rolluptest.Timeout, rolluptest.PollInterval)
	receipt, err := f.client.Prove(t.Context(), f.newJob(0))
	require.NoError(t, err)
	signer, err := f.node.Domain.RecoverReceiptSigner(&receipt)
	require.NoError(t, err)
	require.Equal(t, successor.Address(), signer)
}

func TestRevokedProverLosesItsOpenConnection(t *testing.T) {
	f, server := startWithArbiter(t)
	f.revokeNewProver(t, server)
	f.requireProof(t, 1)
}

func TestClientRefusesARevokedExecutor(t *testing.T) {
	f, _ := startWithArbiter(t)
	identity, err := issueCertificate(t, f.authority, pki.RoleProver).Load(pki.RoleProver)
	require.NoError(t, err)
	certificate, err := pki.LoadCertificate(string(f.config.TLS.Cert))
	require.NoError(t, err)
	var revoked atomic.Pointer[[]protocol.Hash]
	revoked.Store(new([]protocol.Hash))
	client, err := NewClient(f.config.Listen, identity, func() []protocol.Hash { return *revoked.Load() })
	require.NoError(t, err)
	waitForExecutor(t, keepClient(t, client))

	revoked.Store(&[]protocol.Hash{pki.GetSerial(certificate)})
	_, err = client.Prove(t.Context(), f.newJob(0))
	require.ErrorIs(t, err, ErrUnavailable, "on the open connection")
	requireRevocation(t, f, client)
}

// revokeNewProver returns a client that has proved a segment, and that the executor has refused since.
func (f *fixture) revokeNewProver(t *testing.T, server *nodetest.Server) *Client {
	files := issueCertificate(t, f.authority, pki.RoleProver)
	revoked := connectClient(t, f.config.Listen, files, pki.RoleProver)
	_, err := revoked.Prove(t.Context(), f.newJob(0))
	require.NoError(t, err)
	certificate, err := pki.LoadCertificate(string(files.Cert))
	require.NoError(t, err)
	revocation := protocol.Internal{RevokeCertificate: pki.GetSerial(certificate)}
	require.NoError(t, server.Replica.SubmitInternal(t.Context(), revocation))
	requireRevocation(t, f, revoked)
	return revoked
}

func requireRevocation(t *testing.T, f *fixture, revoked *Client) {
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, err := revoked.Prove(t.Context(), f.newJob(0))
		assert.ErrorContains(collect, err, pki.ErrRevoked.Error())
	}, rolluptest.Timeout, rolluptest.PollInterval)
}

func TestPublicListenerServesOnlyBondedIdentities(t *testing.T) {
	f, server := startWithArbiter(t)
	outsider := protocol.GenerateSigner()
	connectGuest := func(genesisHash protocol.Hash) *Client {
		guest, err := NewGuestClient(f.config.PublicListen, genesisHash, outsider)
		require.NoError(t, err)
		waitForExecutor(t, keepClient(t, guest))
		return guest
	}
	f.client = connectGuest(f.node.Domain.GenesisHash)
	_, err := f.client.Prove(t.Context(), f.newJob(0))
	require.ErrorContains(t, err, outsider.String()+" is not bonded")

	deposit := &protocol.Submission{Deposit: &protocol.Deposit{Account: outsider.Address(), Amount: f.node.Domain.Bond}}
	_, err = server.Client.SignAndSubmit(t.Context(), f.node.User, deposit)
	require.NoError(t, err)
	f.requireProof(t, 0)
	_, err = connectGuest(protocol.Hash{1}).Prove(t.Context(), f.newJob(0))
	require.ErrorContains(t, err, "is not bonded")
}

func TestRestartedExecutorRefusesARevokedProverWithoutAnyReplica(t *testing.T) {
	f, server := startWithArbiter(t)
	revoked := f.revokeNewProver(t, server)
	f.stop()
	f.config.ArbiterURLs = []string{startServer(t, http.NotFound)}
	f.startExecutor(t).requireProof(t, 1)
	requireRevocation(t, f, revoked)
}

// The first of three unconnected replicas stands for a faulty one.
func TestExecutorKeepsOnlyRevocationsThatNoMajorityContradicts(t *testing.T) {
	f, faulty := startWithArbiter(t)
	f.stop()
	var proxies []*tcpproxy.Proxy
	for range 2 {
		honest := nodetest.Start(t, f.node.Domain)
		proxy, err := tcpproxy.Listen("127.0.0.1:0", strings.TrimPrefix(honest.URL, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { _ = proxy.Close() })
		proxy.SetBlocked(true)
		proxies = append(proxies, proxy)
		f.config.ArbiterURLs = append(f.config.ArbiterURLs, "http://"+proxy.Address())
	}
	revoked := f.startExecutor(t).revokeNewProver(t, faulty)
	f.stop()
	requireRevocation(t, f.startExecutor(t), revoked)
	for _, proxy := range proxies {
		proxy.SetBlocked(false)
	}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, err := revoked.Prove(t.Context(), f.newJob(0))
		assert.NoError(collect, err)
	}, rolluptest.Timeout, rolluptest.PollInterval)
}

// isolatedReplica has no majority, and answers only local reads.
type isolatedReplica struct{ *replica.Replica }

var errNoMajority = protocol.Errorf(protocol.ReasonNoQuorum, "the replica has no majority")

func (isolatedReplica) WaitForReadIndex(context.Context) error { return errNoMajority }

func TestExecutorLeavesAReplicaWithoutAMajority(t *testing.T) {
	f, server := startWithArbiter(t)
	f.stop()
	isolated := isolatedReplica{nodetest.Start(t, f.node.Domain).Replica}
	f.config.ArbiterURLs = []string{nodetest.ServeAPI(t, api.Options{Replica: isolated}), server.URL}
	f.startExecutor(t).revokeNewProver(t, server)
}

func TestExecutorKeepsAConfirmedRevocationThatARestoreHasLost(t *testing.T) {
	f, server := startWithArbiter(t)
	revoked := f.revokeNewProver(t, server)
	f.stop()
	restored := nodetest.Start(t, f.node.Domain)
	f.config.ArbiterURLs = []string{restored.URL}
	f.startExecutor(t).revokeNewProver(t, restored)
	requireRevocation(t, f, revoked)
}
