package executor

import (
	"context"

	"google.golang.org/grpc"

	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/transport"
	"arbiter/protocol"
)

// Version 1 of the API is JSON over gRPC. The server and the client both speak it, so that provers and executors can be
// upgraded in any order.

// response is a message from the server. A call has one request, then heartbeats, whose Result is nil, then one result.
type response[T any] struct {
	Result *T `json:"result,omitempty"`
}

type version1Method[Request, Result any] = transport.Method[Request, response[Result]]

var (
	infoMethod  = version1Method[struct{}, Info]{Name: "/arbiter.executor.v1/GetInfo", Role: pki.RoleProver}
	proveMethod = version1Method[Job, protocol.Receipt]{Name: "/arbiter.executor.v1/Prove", Role: pki.RoleProver}
)

func registerVersion1(server *transport.Server, h *handler) {
	infoMethod.HandleCall(server, func(context.Context, struct{}) (response[Info], error) {
		return response[Info]{Result: new(h.describeExecutor())}, nil
	})
	proveMethod.HandleStream(server, func(job Job, stream transport.Stream) error {
		sendHeartbeat := func(Progress) error { return stream.SendMsg(response[protocol.Receipt]{}) }
		receipt, err := h.computeReceipt(stream.Context(), ownProvers, job, false, sendHeartbeat)
		if err != nil {
			return err
		}
		return stream.SendMsg(response[protocol.Receipt]{Result: receipt})
	})
}

func callVersion1[Request, Result any](
	ctx context.Context, connection *grpc.ClientConn, method version1Method[Request, Result], request Request,
	onHeartbeat func(Progress),
) (result Result, err error) {
	stream, err := method.Open(ctx, connection, request)
	if err != nil {
		return result, err
	}
	for {
		var message response[Result]
		if err := stream.RecvMsg(&message); err != nil {
			return result, err
		}
		if message.Result != nil {
			return *message.Result, nil
		}
		onHeartbeat(Progress{})
	}
}
