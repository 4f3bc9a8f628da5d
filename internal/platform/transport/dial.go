package transport

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"arbiter/internal/wire/retry"
)

// connectTimeout covers name resolution through silent nameservers, and both handshakes.
const connectTimeout = 30 * time.Second

// Dial returns a connection that is established on first use, and again soon after each failure.
// Calls on it return the handler's *protocol.Error unchanged.
func Dial(address string, tlsConfig *tls.Config) (*grpc.ClientConn, error) {
	dialer := &tls.Dialer{Config: tlsConfig.Clone()}
	dialer.Config.NextProtos = []string{"h2"}
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			return retry.DialHedged(ctx, func(ctx context.Context) (net.Conn, error) {
				return dialer.DialContext(ctx, "tcp", address)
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
