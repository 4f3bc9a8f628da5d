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

// Dial returns a connection that is established on first use, and again soon after each failure.
// Calls on it return the handler's *protocol.Error unchanged.
func Dial(address string, tlsConfig *tls.Config) (*grpc.ClientConn, error) {
	return DialWithRevocations(address, tlsConfig, func() []protocol.Hash { return nil })
}

// DialWithRevocations is Dial for a connection that carries no data while getRevokedSerials lists the server's
// certificate, even if it was established earlier.
func DialWithRevocations(
	address string, tlsConfig *tls.Config, getRevokedSerials func() []protocol.Hash,
) (*grpc.ClientConn, error) {
	dialer := &tls.Dialer{Config: tlsConfig.Clone()}
	dialer.Config.NextProtos = []string{"h2"}
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			return retry.DialHedged(ctx, func(ctx context.Context) (net.Conn, error) {
				connection, err := dialer.DialContext(ctx, "tcp", address)
				if err != nil {
					return nil, err
				}
				server := connection.(*tls.Conn).ConnectionState().PeerCertificates[0]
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
