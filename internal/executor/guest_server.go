package executor

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"arbiter/client"
	"arbiter/internal/executor/executorpb"
	"arbiter/internal/fleet/wire"
	"arbiter/internal/platform/gateway"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// These limits keep anonymous callers from taking the CPU time and the memory of running jobs.
const (
	maxGuestConnections   = 128
	guestHandshakeTimeout = 30 * time.Second
	maxGuestMessageSize   = 1 << 10
	// guestBytesPerSecond limits the reads from all bonded guests, and separately those from all other callers.
	// A handshake has about 2 KB and a call 200 bytes.
	guestBytesPerSecond = 128 << 10
	guestReadSize       = 2 << 10
	// minGuestReadCost is the least that a read counts, so that the number of reads is limited too.
	minGuestReadCost = 128
)

// guestService serves bonded identities that have no certificate.
type guestService struct {
	*handler
	accounts    *client.Client
	connections *gateway.Listener
}

func serveGuests(ctx context.Context, settings *Config, handler *handler) error {
	// Anyone can cause these lookups, so they do not share a connection with the reading of the rules.
	arbiter, err := settings.NewClient(client.Options{GenesisHash: handler.domain.GenesisHash})
	if err != nil {
		return err
	}
	defer arbiter.Close()
	certificate, err := pki.LoadKeyPair(string(settings.TLS.Cert), string(settings.TLS.Key))
	if err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", settings.PublicListen)
	if err != nil {
		return err
	}
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate}}
	server := grpc.NewServer(
		grpc.Creds(credentials.NewTLS(tlsConfig)), grpc.ConnectionTimeout(guestHandshakeTimeout),
		grpc.MaxRecvMsgSize(maxGuestMessageSize), grpc.MaxHeaderListSize(4*maxGuestMessageSize),
		grpc.MaxConcurrentStreams(maxCallsPerGuest+1),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: guestKeepaliveInterval / 2}),
	)
	connections := gateway.LimitConnections(listener, maxGuestConnections)
	guests := &guestService{handler: handler, accounts: arbiter, connections: connections}
	executorpb.RegisterExecutorServer(server, guests)
	defer context.AfterFunc(ctx, func() {
		connections.CloseConnections() // Stop waits for unfinished handshakes.
		server.Stop()
	})()
	limited := newThrottledListener(connections, connections.IsRetained)
	if err := server.Serve(limited); !errors.Is(err, grpc.ErrServerStopped) {
		return err
	}
	return nil
}

// GetInfo implements executorpb.ExecutorServer. It answers anyone. A bonded caller's health check also retains its
// connection, which a flood of new connections would otherwise close before the first job.
func (g *guestService) GetInfo(
	ctx context.Context, request *executorpb.GetInfoRequest,
) (*executorpb.GetInfoResponse, error) {
	_, _ = g.admitCaller(ctx)
	return g.handler.GetInfo(ctx, request)
}

// Prove implements executorpb.ExecutorServer.
func (g *guestService) Prove(request *executorpb.ProveRequest, stream executorpb.Executor_ProveServer) error {
	var guest protocol.Address
	admitGuest := func() (err error) {
		guest, err = g.admitCaller(stream.Context())
		return err
	}
	if err := runCheck(stream, admitGuest); err != nil {
		return err
	}
	return g.proveFor(guest, request, stream)
}

// admitCaller returns an error unless the caller is bonded, and exempts its connection from the limit.
func (g *guestService) admitCaller(ctx context.Context) (protocol.Address, error) {
	guest, err := g.recoverCaller(ctx)
	if err != nil {
		return guest, status.Error(codes.Unauthenticated, err.Error())
	}
	account, err := g.accounts.GetAccount(ctx, guest)
	if err != nil {
		return guest, status.Errorf(codes.Unavailable, "read the account of %s: %v", guest, err)
	}
	// An identity that backs a pending claim stays bonded after a rise of the bond, and may need a proof.
	bond := g.rules.rules.Load().Parameters.Bond
	if account.Eliminated || (account.Balance.Cmp(bond) < 0 && account.PendingProposals == 0) {
		return guest, status.Errorf(codes.PermissionDenied, "%s is not bonded: its balance is %s, expected at least %s",
			guest, account.Balance, bond)
	}
	caller, _ := peer.FromContext(ctx)
	g.connections.Retain(caller.Addr, guest.Hex())
	return guest, nil
}

func (g *guestService) recoverCaller(ctx context.Context) (protocol.Address, error) {
	caller, _ := peer.FromContext(ctx)
	digest, err := hashConnection(g.domain.GenesisHash, caller.AuthInfo)
	if err != nil {
		return protocol.Address{}, err
	}
	var signature protocol.Signature
	header := strings.Join(metadata.ValueFromIncomingContext(ctx, guestSignatureHeader), "")
	if err := wire.CopyField(guestSignatureHeader, signature[:], []byte(header)); err != nil {
		return protocol.Address{}, err
	}
	return signature.RecoverSigner(digest)
}

// throttledListener makes the connections of bonded guests share one read rate, and all others another.
type throttledListener struct {
	net.Listener
	isBonded               func(remoteAddress net.Addr) bool
	limiter, bondedLimiter *rate.Limiter
}

func newThrottledListener(listener net.Listener, isBonded func(net.Addr) bool) *throttledListener {
	return &throttledListener{
		Listener: listener, isBonded: isBonded,
		limiter:       rate.NewLimiter(guestBytesPerSecond, guestBytesPerSecond),
		bondedLimiter: rate.NewLimiter(guestBytesPerSecond, guestBytesPerSecond),
	}
}

func (l *throttledListener) Accept() (net.Conn, error) {
	time.Sleep(l.limiter.ReserveN(time.Now(), guestReadSize).Delay())
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &throttledConnection{Conn: connection, listener: l}, nil
}

type throttledConnection struct {
	net.Conn
	listener *throttledListener
}

func (c *throttledConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer[:min(len(buffer), guestReadSize)])
	limiter := c.listener.limiter
	if c.listener.isBonded(c.RemoteAddr()) {
		limiter = c.listener.bondedLimiter
	}
	time.Sleep(limiter.ReserveN(time.Now(), max(size, minGuestReadCost)).Delay())
	return size, err
}
