package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"arbiter/internal/platform/pki"
	"arbiter/internal/wire/retry"
	"arbiter/protocol"
)

// connectTimeout covers name resolution through silent nameservers, and both handshakes.
const connectTimeout = 30 * time.Second

// Dialer opens a stream connection to a host and port. The nil Dialer uses TCP.
type Dialer func(ctx context.Context, address string) (net.Conn, error)

// Dial returns a connection over TCP that is established on first use, and again soon after each failure.
// Calls on it return the handler's *protocol.Error unchanged.
func Dial(address string, tlsConfig *tls.Config) (*grpc.ClientConn, error) {
	return Dialer(nil).Dial(address, tlsConfig)
}

// DialWithRevocations is Dial for a connection that carries no data while getRevokedSerials lists the server's
// certificate, even if it was established earlier.
func DialWithRevocations(
	address string, tlsConfig *tls.Config, getRevokedSerials func() []protocol.Hash,
) (*grpc.ClientConn, error) {
	return Dialer(nil).newClient(address, tlsConfig, getRevokedSerials)
}

// Dial is the function Dial on the network of d.
func (d Dialer) Dial(address string, tlsConfig *tls.Config) (*grpc.ClientConn, error) {
	return d.newClient(address, tlsConfig, func() []protocol.Hash { return nil })
}

func (d Dialer) newClient(
	address string, tlsConfig *tls.Config, getRevokedSerials func() []protocol.Hash,
) (*grpc.ClientConn, error) {
	tlsConfig = tlsConfig.Clone()
	tlsConfig.NextProtos = []string{"h2"}
	if tlsConfig.ServerName == "" {
		tlsConfig.ServerName, _, _ = net.SplitHostPort(address) // The dial reports a malformed address.
	}
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			return retry.DialHedged(ctx, func(ctx context.Context) (net.Conn, error) {
				connection, err := d.dialTLS(ctx, address, tlsConfig)
				if err != nil {
					return nil, err
				}
				server := connection.ConnectionState().PeerCertificates[0]
				return &revocableConn{connection, server, getRevokedSerials}, nil
			})
		}),
		grpc.WithTransportCredentials(insecure.NewCredentials()), // The dialer has made the TLS handshake.
		grpc.WithUnaryInterceptor(interceptClientCall), grpc.WithStreamInterceptor(interceptClientStream),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageSize)),
		grpc.WithStaticStreamWindowSize(windowSize), grpc.WithStaticConnWindowSize(windowSize),
		grpc.WithReadBufferSize(bufferSize), grpc.WithWriteBufferSize(bufferSize),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveInterval}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{
				BaseDelay: 20 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 150 * time.Millisecond,
			},
			MinConnectTimeout: connectTimeout,
		}),
	)
}

func (d Dialer) dialTLS(ctx context.Context, address string, tlsConfig *tls.Config) (*tls.Conn, error) {
	if d == nil {
		d = dialTCP
	}
	plain, err := d(ctx, address)
	if err != nil {
		return nil, err
	}
	connection := tls.Client(plain, tlsConfig)
	if err := connection.HandshakeContext(ctx); err != nil {
		plain.Close()
		return nil, err
	}
	return connection, nil
}

func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// revocableConn fails once the server's certificate is revoked.
type revocableConn struct {
	net.Conn
	server            *x509.Certificate
	getRevokedSerials func() []protocol.Hash
}

func (c *revocableConn) Read(buffer []byte) (int, error) {
	count, readError := c.Conn.Read(buffer)
	if err := pki.CheckNotRevoked(c.server, c.getRevokedSerials()); err != nil {
		return 0, err
	}
	return count, readError
}

func (c *revocableConn) Write(data []byte) (int, error) {
	if err := pki.CheckNotRevoked(c.server, c.getRevokedSerials()); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}
