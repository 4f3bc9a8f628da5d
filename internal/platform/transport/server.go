// Package transport carries calls and streams between services, over gRPC with mutual TLS.
package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"time"

	"google.golang.org/grpc"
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
)

// Server authorizes calls and dispatches them. It is configured completely before Serve is called.
type Server struct {
	// roles holds the role that each method requires, by full method name.
	roles            map[string]pki.Role
	services         map[*grpc.ServiceDesc]any
	checkCertificate func(*x509.Certificate) error
	// refusalHandlers holds the arguments of SetRefusalHandler, by full method name.
	refusalHandlers map[string]func(Stream)
	// limiter is nil unless LimitCallers has been called, and roleLimiter unless LimitRole has.
	limiter     *callerLimiter
	roleLimiter *roleLimiter
}

// NewServer returns a server without methods.
func NewServer() *Server {
	return &Server{
		roles:            map[string]pki.Role{},
		services:         map[*grpc.ServiceDesc]any{},
		checkCertificate: func(*x509.Certificate) error { return nil },
		refusalHandlers:  map[string]func(Stream){},
	}
}

// SetCertificateCheck installs a check of the caller's certificate. It runs for each call, and for each message of a
// stream, so that a revocation also ends the use of an established connection.
func (s *Server) SetCertificateCheck(check func(*x509.Certificate) error) { s.checkCertificate = check }

// SetRefusalHandler lets handle use a stream of method whose caller has the required role but fails the certificate
// check. The stream then ends with the error of that check.
func (s *Server) SetRefusalHandler(method string, handle func(Stream)) {
	s.refusalHandlers[method] = handle
}

// ForRole returns a registrar for generated services whose callers must have the role.
func (s *Server) ForRole(role pki.Role) grpc.ServiceRegistrar { return registrar{s, role} }

type registrar struct {
	server *Server
	role   pki.Role
}

func (r registrar) RegisterService(service *grpc.ServiceDesc, implementation any) {
	r.server.services[service] = implementation
	prefix := "/" + service.ServiceName + "/"
	for _, method := range service.Methods {
		r.server.roles[prefix+method.MethodName] = r.role
	}
	for _, stream := range service.Streams {
		r.server.roles[prefix+stream.StreamName] = r.role
	}
}

// Serve accepts connections until ctx ends. tlsConfig must verify client certificates.
func (s *Server) Serve(ctx context.Context, listener net.Listener, tlsConfig *tls.Config) error {
	limited := newHandshakeListener(listener, maxPendingHandshakes)
	if s.limiter != nil {
		paced := pacedListener{listener, s.limiter.handshakes}
		limited = newHandshakeListener(paced, maxPacedHandshakes)
	}
	handshakes := limitedCredentials{credentials.NewTLS(tlsConfig), limited}
	var limits []grpc.ServerOption
	if s.limiter != nil {
		limits = s.limiter.listOptions(handshakes)
	} else if s.roleLimiter != nil {
		limits = s.roleLimiter.listOptions(handshakes)
	}
	server := grpc.NewServer(append([]grpc.ServerOption{
		grpc.Creds(handshakes),
		grpc.UnaryInterceptor(s.interceptCall),
		grpc.StreamInterceptor(s.interceptStream),
		grpc.MaxRecvMsgSize(maxMessageSize),
		grpc.StaticStreamWindowSize(windowSize), grpc.StaticConnWindowSize(windowSize),
		grpc.ReadBufferSize(bufferSize), grpc.WriteBufferSize(bufferSize),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: keepaliveInterval}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	}, limits...)...)
	for service, implementation := range s.services {
		server.RegisterService(service, implementation)
	}
	defer context.AfterFunc(ctx, func() {
		limited.table.Close() // Stop waits for unfinished handshakes.
		server.Stop()
	})()
	if err := server.Serve(limited); !errors.Is(err, grpc.ErrServerStopped) {
		return err
	}
	return nil
}

func (s *Server) authorizeCaller(caller *x509.Certificate, method string) error {
	expected, ok := s.roles[method]
	if !ok {
		return status.Errorf(codes.Unimplemented, "unknown method %q", method)
	}
	if role := pki.GetRole(caller); role != expected {
		return protocol.Errorf(protocol.ReasonUnauthorized, "the certificate has role %q, expected %q", role, expected)
	}
	return s.checkCertificate(caller)
}

func (s *Server) interceptCall(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler,
) (any, error) {
	if err := s.authorizeCaller(GetCaller(ctx), info.FullMethod); err != nil {
		return nil, encodeError(err)
	}
	response, err := handle(ctx, request)
	return response, encodeError(err)
}

func (s *Server) interceptStream(
	service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler,
) error {
	caller := GetCaller(stream.Context())
	if err := s.authorizeCaller(caller, info.FullMethod); err != nil {
		if answer, ok := s.refusalHandlers[info.FullMethod]; ok && pki.GetRole(caller) == s.roles[info.FullMethod] {
			answer(stream)
		}
		return encodeError(err)
	}
	return encodeError(handle(service, checkedStream{stream, caller, s.checkCertificate}))
}

// checkedStream checks the caller's certificate again for each message.
type checkedStream struct {
	grpc.ServerStream
	caller           *x509.Certificate
	checkCertificate func(*x509.Certificate) error
}

func (s checkedStream) RecvMsg(message any) error {
	if err := s.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	return s.checkCertificate(s.caller)
}

func (s checkedStream) SendMsg(message any) error {
	if err := s.checkCertificate(s.caller); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(message)
}

// GetCaller returns the verified certificate of the client that a handler is serving.
func GetCaller(ctx context.Context) *x509.Certificate {
	caller, _ := peer.FromContext(ctx)
	info, _ := caller.AuthInfo.(credentials.TLSInfo)
	return info.State.PeerCertificates[0]
}
