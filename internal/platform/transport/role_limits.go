package transport

import (
	"context"
	"crypto/x509"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	"arbiter/internal/platform/pki"
)

// One certificate of a limited role can hold roleBacklogSize bytes, of which each connection takes connectionSize, and
// each unfinished call callSize and its request.
const (
	roleBacklogSize = 4 << 20
	connectionSize  = 2 * bufferSize
	callSize        = 32 << 10
	roleFrameRate   = 1000
)

// LimitRole bounds the memory and the CPU time that each certificate of the role can take from a server whose other
// callers are trusted. The role must need only a few small unary calls a second.
func (s *Server) LimitRole(role pki.Role) { s.roleLimiter = &roleLimiter{server: s, role: role} }

type roleLimiter struct {
	server *Server
	role   pki.Role
	// limiters maps the serial number of a certificate to its *callerLimiter.
	limiters sync.Map
}

// getLimiter returns nil for another role.
func (r *roleLimiter) getLimiter(caller *x509.Certificate) *callerLimiter {
	if pki.GetRole(caller) != r.role {
		return nil
	}
	created := newCallerLimiter(r.server, Limits{BacklogSize: roleBacklogSize, FrameRate: roleFrameRate})
	created.streamSize = callSize
	limiter, _ := r.limiters.LoadOrStore(caller.SerialNumber.String(), created)
	return limiter.(*callerLimiter)
}

func (r *roleLimiter) listOptions(inner credentials.TransportCredentials) []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.Creds(limitingCredentials{inner, r.getLimiter, connectionSize}),
		grpc.ChainUnaryInterceptor(r.interceptCall), grpc.MaxHeaderListSize(maxHeaderSize),
	}
}

// interceptCall takes a call that has been handled out of its connection's backlog. Any other call stays counted, so a
// connection with many of those is closed.
func (r *roleLimiter) interceptCall(
	ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler,
) (any, error) {
	if l := r.getLimiter(GetCaller(ctx)); l != nil {
		caller, _ := peer.FromContext(ctx)
		if c := l.findConnection(caller); c != nil {
			defer l.changeBacklog(c, -int64(callSize+messagePrefixSize+proto.Size(request.(proto.Message))))
		}
	}
	return handle(ctx, request)
}
