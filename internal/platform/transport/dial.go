package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"arbiter/internal/wire/retry"
)

const (
	// connectTimeout covers name resolution through silent nameservers, and both handshakes.
	connectTimeout = 30 * time.Second
	// hedgeInterval is the time between the short attempts that run beside a connection's first attempt.
	hedgeInterval = time.Second
)

// Dial returns a connection that is established on first use, and again soon after each failure.
// Calls on it return the handler's *protocol.Error unchanged.
func Dial(address string, tlsConfig *tls.Config) (*grpc.ClientConn, error) {
	dialer := &tls.Dialer{Config: tlsConfig.Clone()}
	dialer.Config.NextProtos = []string{"h2"}
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			return dialHedged(ctx, dialer, address)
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

// dialHedged returns the first result of one long attempt and a series of short ones. The long attempt succeeds on a
// slow path. A short one succeeds soon after a partition has ended, when TCP's retransmissions have backed off.
func dialHedged(ctx context.Context, dialer *tls.Dialer, address string) (net.Conn, error) {
	hedge := retry.Hedge[net.Conn]{
		TargetCount: 1, Delay: hedgeInterval, DelayFactor: 1,
		Attempt: func(ctx context.Context, number int) (net.Conn, error) {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			if number > 0 {
				time.AfterFunc(hedgeInterval, cancel) // A deadline would fail the socket before it sets ctx.Err.
			}
			connection, err := dialer.DialContext(ctx, "tcp", address)
			if err != nil && ctx.Err() != nil {
				return nil, context.Canceled
			}
			return connection, err
		},
		IsFinal: func(err error) bool { return !errors.Is(err, context.Canceled) },
		Discard: func(connection net.Conn) { connection.Close() },
	}
	connection, errs := hedge.Run(ctx)
	return connection, errors.Join(errs...)
}
