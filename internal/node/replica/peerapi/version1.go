package peerapi

import (
	"context"

	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/transport"
	"arbiter/protocol"
)

// Version 1 has JSON requests and bare raftpb messages. A rolling upgrade from the first release needs it.
var (
	pingMethod     = newMethod[Status, Status]("Ping")
	raftMethod     = newMethod[HandshakeRequest, HandshakeResponse]("Raft")
	snapshotMethod = newMethod[SnapshotRequest, struct{}]("Snapshot")
	signMethod     = newMethod[[]RootKey, []protocol.Signature]("Sign")
)

func newMethod[Request, Response any](name string) transport.Method[Request, Response] {
	return transport.Method[Request, Response]{Name: "/arbiter.Peer/" + name, Role: pki.RoleReplica}
}

func registerVersion1(server *transport.Server, handlers Handlers) {
	pingMethod.HandleCall(server, func(ctx context.Context, status Status) (Status, error) {
		return handlers.AnswerPing(getCaller(ctx), status)
	})
	raftMethod.HandleStream(server, func(request HandshakeRequest, stream transport.Stream) error {
		response, consume, err := handlers.AcceptStream(getCaller(stream.Context()), request)
		if err != nil {
			return err
		}
		if err := stream.SendMsg(response); err != nil || response.Rollback != "" {
			return err
		}
		return consume(RaftStream{stream: stream, isVersion1: true})
	})
	snapshotMethod.HandleStream(server, func(request SnapshotRequest, stream transport.Stream) error {
		ctx := stream.Context()
		return handlers.SendSnapshot(ctx, getCaller(ctx), request, transport.NewByteStream(stream))
	})
	signMethod.HandleCall(server, func(ctx context.Context, keys []RootKey) ([]protocol.Signature, error) {
		roots, err := handlers.SignRoots(ctx, getCaller(ctx), keys)
		signatures := make([]protocol.Signature, len(roots))
		for index, root := range roots {
			signatures[index] = root.Signature
		}
		return signatures, err
	})
}

func (c *Client) openVersion1Stream(
	ctx context.Context, request HandshakeRequest,
) (RaftStream, HandshakeResponse, error) {
	var response HandshakeResponse
	stream, err := raftMethod.Open(ctx, c.connection, request)
	if err == nil {
		err = stream.RecvMsg(&response)
	}
	return RaftStream{stream: stream, isVersion1: true}, response, err
}
