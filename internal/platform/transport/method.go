// Package transport carries typed calls and streams between services, over gRPC with mutual TLS.
package transport

import (
	"context"
	"errors"
	"io"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// Method describes a stream that starts with one Request. A call is a stream with one Response.
type Method[Request, Response any] struct {
	// Name has the form /service/method.
	Name string
	// Role is required of the caller's certificate.
	Role pki.Role
}

// Stream is either end of an open stream.
type Stream interface {
	Context() context.Context
	SendMsg(message any) error
	RecvMsg(message any) error
}

// Open starts the stream, which ends with ctx.
func (m Method[Request, Response]) Open(ctx context.Context, connection *grpc.ClientConn, request Request) (Stream, error) {
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, m.Name)
	if err != nil {
		return nil, err
	}
	// After io.EOF, RecvMsg reports why the server ended the stream.
	if err := stream.SendMsg(request); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return clientStream{stream}, nil
}

// Call sends the request and returns the response.
func (m Method[Request, Response]) Call(ctx context.Context, connection *grpc.ClientConn, request Request) (Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var response Response
	stream, err := m.Open(ctx, connection, request)
	if err == nil {
		err = stream.RecvMsg(&response)
	}
	return response, err
}

// HandleStream registers the method. All methods are registered before the server starts.
func (m Method[Request, Response]) HandleStream(server *Server, handle func(Request, Stream) error) {
	server.routes[m.Name] = route{role: m.Role, handle: func(stream Stream) error {
		var request Request
		if err := stream.RecvMsg(&request); err != nil {
			return err
		}
		return encodeError(handle(request, stream))
	}}
}

// HandleCall is HandleStream for a method with one response.
func (m Method[Request, Response]) HandleCall(server *Server, handle func(context.Context, Request) (Response, error)) {
	m.HandleStream(server, func(request Request, stream Stream) error {
		response, err := handle(stream.Context(), request)
		if err != nil {
			return err
		}
		return stream.SendMsg(response)
	})
}

func encodeError(err error) error {
	if refusal, ok := errors.AsType[*protocol.Error](err); ok {
		return status.Error(codes.FailedPrecondition, refusal.Error())
	}
	return err
}

// clientStream restores the handler's *protocol.Error.
type clientStream struct{ grpc.ClientStream }

func (s clientStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if failure := status.Convert(err); failure.Code() == codes.FailedPrecondition {
		reason, text, _ := strings.Cut(failure.Message(), ": ")
		return &protocol.Error{Reason: protocol.Reason(reason), Message: text}
	}
	return err
}
