// Package nodetest runs a real one-member cluster and its public API inside a test process.
package nodetest

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/node/api"
	"arbiter/internal/node/replica"
	"arbiter/internal/node/replica/certify"
	"arbiter/internal/node/storage"
	"arbiter/internal/platform/connlimit"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/pki/pkitest"
	"arbiter/protocol"
)

const replicaName = "replica-0"

// Server is a running replica. It stops when the test ends.
type Server struct {
	// URL is the http URL of the public API.
	URL     string
	Replica *replica.Replica
	// Client is an anonymous client with the genesis and the signer pinned.
	Client *client.Client
}

// Start starts a replica at the genesis of domain, and returns once it is ready.
func Start(t testing.TB, domain *protocol.Domain) *Server {
	t.Helper()
	server := &Server{Replica: startReplica(t, domain)}
	server.URL = ServeAPI(t, api.Options{Replica: server.Replica})
	server.Client = server.NewClient(t, nil)
	return server
}

// NewClient returns a client that authenticates as identity, or an anonymous one if identity is nil.
func (s *Server) NewClient(t testing.TB, identity *protocol.Signer) *client.Client {
	t.Helper()
	return OpenClient(t, client.Options{
		Endpoints: []string{
			s.URL,
		},
		GenesisHash:     s.Replica.Domain().GenesisHash,
		Signers:         s.Replica.GetSigners(),
		Identity:        identity,
		FailoverTimeout: 3 * time.Second, // A busy test machine is not a failed replica.
	})
}

// OpenClient returns a client that closes when the test ends. options.Signers is optional.
func OpenClient(t testing.TB, options client.Options) *client.Client {
	t.Helper()
	options.TrustReportedSigners = true
	opened, err := client.New(options)
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	return opened
}

// ServeAPI serves the public API on a new loopback port until the test ends, and returns its URL.
func ServeAPI(t testing.TB, options api.Options) string {
	t.Helper()
	return serveListener(t, listenOnLoopback(t), options)
}

// ServeMeteredAPI is like ServeAPI, but the bandwidth limit applies, from which loopback clients are exempt.
func ServeMeteredAPI(t testing.TB, options api.Options) string {
	t.Helper()
	return serveListener(t, remoteListener{listenOnLoopback(t)}, options)
}

func serveListener(t testing.TB, listener net.Listener, options api.Options) string {
	options.Logger = newLogger(t)
	fairListener := connlimit.NewFairListener(listener)
	runUntilCleanup(t, func(ctx context.Context) error { return api.Serve(ctx, fairListener, options) })
	if options.TLS != nil {
		return "https://" + listener.Addr().String()
	}
	return "http://" + listener.Addr().String()
}

func startReplica(t testing.TB, domain *protocol.Domain) *replica.Replica {
	listener := listenOnLoopback(t)
	signer := protocol.GenerateSigner()
	identity := pkitest.NewIdentity(t, replicaName, pki.RoleReplica)
	dataDir := filepath.Join(t.TempDir(), "data")
	require.NoError(t, replica.Bootstrap(dataDir, replica.BootstrapOptions{
		Domain: domain, ClusterID: protocol.Hash{1}, Name: replicaName,
		Members: []replica.Member{{Name: replicaName, Address: listener.Addr().String(), Signer: signer.Address()}},
	}))
	started, err := replica.New(replica.Options{
		Name:            replicaName,
		Domain:          domain,
		DataDir:         dataDir,
		FS:              vfs.Default,
		Signer:          signer,
		ServerTLS:       identity.NewServerConfig(pki.RoleReplica),
		ClientTLS:       func(name string) *tls.Config { return identity.NewClientConfig(pki.RoleReplica, name) },
		ElectionTimeout: replica.DefaultElectionTimeout,
		Retention:       storage.DefaultRetention,
		Logger:          newLogger(t),
		Version:         "test",
		RootCheck:       certify.CheckOptions{IsDisabled: true},
	})
	require.NoError(t, err)
	runUntilCleanup(t, func(ctx context.Context) error { return started.Run(ctx, listener) })
	require.Eventually(
		t,
		func() bool { return started.CheckReady() == nil },
		time.Minute,
		2*time.Millisecond,
		"replica is not ready",
	)
	return started
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

func newLogger(t testing.TB) *slog.Logger {
	return slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
}

func runUntilCleanup(t testing.TB, run func(context.Context) error) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	t.Cleanup(func() {
		cancel()
		assert.NoError(t, <-result)
	})
}
