package transport

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc"

	"arbiter/internal/platform/pki"
)

// Method describes a stream without a protobuf schema, which starts with one Request in JSON.
// A call is a stream with one Response.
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
func (m Method[Request, Response]) Open(
	ctx context.Context, connection *grpc.ClientConn, request Request,
) (Stream, error) {
	description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	stream, err := connection.NewStream(ctx, description, m.Name, grpc.ForceCodecV2(codec{}))
	if err != nil {
		return nil, err
	}
	// After io.EOF, RecvMsg reports why the server ended the stream.
	if err := stream.SendMsg(request); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return stream, nil
}

// Call sends the request and returns the response.
func (m Method[Request, Response]) Call(
	ctx context.Context, connection *grpc.ClientConn, request Request,
) (Response, error) {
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
	server.roles[m.Name] = m.Role
	server.jsonHandlers[m.Name] = func(stream Stream) error {
		var request Request
		if err := stream.RecvMsg(&request); err != nil {
			return err
		}
		return handle(request, stream)
	}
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
