package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

const (
	maxMessageSize = 64 << 20
	// windowSize fills 200 MB/s at a round trip of 80 ms.
	windowSize = 16 << 20
	bufferSize = 256 << 10

	keepaliveInterval = 10 * time.Second
	connectTimeout    = time.Second
)

// Server dispatches streams to the registered methods.
type Server struct{ routes map[string]route }

type route struct {
	role   pki.Role
	handle func(Stream) error
}

// NewServer returns a server without methods.
func NewServer() *Server { return &Server{routes: map[string]route{}} }

// Serve accepts connections until ctx ends. tlsConfig must verify client certificates.
func (s *Server) Serve(ctx context.Context, listener net.Listener, tlsConfig *tls.Config) error {
	server := grpc.NewServer(
		grpc.Creds(credentials.NewTLS(tlsConfig)),
		grpc.ForceServerCodecV2(codec{}),
		grpc.UnknownServiceHandler(s.dispatch),
		grpc.MaxRecvMsgSize(maxMessageSize),
		grpc.StaticStreamWindowSize(windowSize), grpc.StaticConnWindowSize(windowSize),
		grpc.ReadBufferSize(bufferSize), grpc.WriteBufferSize(bufferSize),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: keepaliveInterval}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)
	defer context.AfterFunc(ctx, server.Stop)()
	if err := server.Serve(listener); !errors.Is(err, grpc.ErrServerStopped) {
		return err
	}
	return nil
}

func (s *Server) dispatch(_ any, stream grpc.ServerStream) error {
	name, _ := grpc.MethodFromServerStream(stream)
	found, ok := s.routes[name]
	if !ok {
		return status.Errorf(codes.Unimplemented, "unknown method %q", name)
	}
	if role := pki.GetRole(GetCaller(stream.Context())); role != found.role {
		return encodeError(protocol.Errorf(protocol.ReasonUnauthorized, "the certificate has role %q, expected %q", role, found.role))
	}
	return found.handle(stream)
}

// GetCaller returns the verified certificate of the client that a handler is serving.
func GetCaller(ctx context.Context) *x509.Certificate {
	caller, _ := peer.FromContext(ctx)
	info, _ := caller.AuthInfo.(credentials.TLSInfo)
	return info.State.PeerCertificates[0]
}

// Dial returns a connection that is established on first use, and again soon after each failure.
func Dial(address string, tlsConfig *tls.Config) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithNoProxy(),
		grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(maxMessageSize)),
		grpc.WithStaticStreamWindowSize(windowSize), grpc.WithStaticConnWindowSize(windowSize),
		grpc.WithReadBufferSize(bufferSize), grpc.WithWriteBufferSize(bufferSize),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveInterval}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 150 * time.Millisecond},
			MinConnectTimeout: connectTimeout,
		}),
	)
}
