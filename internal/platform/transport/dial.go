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

	"arbiter/internal/platform/service"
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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		connection net.Conn
		err        error
	}
	results := make(chan result)
	attempt := func(attemptContext context.Context) {
		connection, err := dialer.DialContext(attemptContext, "tcp", address)
		if err != nil && attemptContext.Err() != nil {
			return
		}
		select {
		case results <- result{connection, err}:
		case <-ctx.Done():
			if err == nil {
				connection.Close()
			}
		}
	}
	go attempt(ctx)
	go func() {
		service.Sleep(ctx, hedgeInterval)
		for ctx.Err() == nil {
			attemptContext, cancelAttempt := context.WithCancel(ctx)
			timer := time.AfterFunc(hedgeInterval, cancelAttempt)
			attempt(attemptContext)
			timer.Stop()
			cancelAttempt()
		}
	}()
	select {
	case first := <-results:
		return first.connection, first.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
