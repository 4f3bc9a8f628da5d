package transport

import (
	"context"
	"errors"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/protocol"
)

// A *protocol.Error travels as the status FailedPrecondition, with the message "reason: text".

func encodeError(err error) error {
	if refusal, ok := errors.AsType[*protocol.Error](err); ok {
		return status.Error(codes.FailedPrecondition, refusal.Error())
	}
	return err
}

func decodeError(err error) error {
	if failure := status.Convert(err); failure.Code() == codes.FailedPrecondition {
		reason, text, _ := strings.Cut(failure.Message(), ": ")
		return &protocol.Error{Reason: protocol.Reason(reason), Message: text}
	}
	return err
}

func interceptClientCall(
	ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	return decodeError(invoke(ctx, method, request, response, connection, options...))
}

func interceptClientStream(
	ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string,
	open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := open(ctx, description, connection, method, options...)
	if err != nil {
		return nil, err
	}
	return clientStream{stream}, nil
}

type clientStream struct{ grpc.ClientStream }

func (s clientStream) RecvMsg(message any) error { return decodeError(s.ClientStream.RecvMsg(message)) }
