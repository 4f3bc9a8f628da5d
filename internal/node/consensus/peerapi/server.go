package peerapi

import (
	"context"
	"encoding/json"
	"io"

	"arbiter/internal/node/consensus/peerapi/peerpb"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/transport"
	"arbiter/protocol"
)

// Handlers implement the API. caller is the name in the calling replica's certificate.
type Handlers struct {
	AnswerPing func(caller string, status Status) (Status, error)
	// AcceptStream returns the answer, and the function that consumes the stream unless the answer is a rollback.
	AcceptStream  func(caller string, request HandshakeRequest) (HandshakeResponse, func(RaftStream) error, error)
	SendSnapshot  func(ctx context.Context, caller string, request SnapshotRequest, output io.Writer) error
	SendPatch     func(ctx context.Context, caller string, request SnapshotRequest, stream io.ReadWriteCloser) error
	SignRoots     func(ctx context.Context, caller string, keys []RootKey) ([]SignedRoot, error)
	AddSignatures func(caller string, roots []SignedRoot)
	SignStatement func(ctx context.Context, topic string, payload []byte) (protocol.BatchSignature, error)
	GetGovernance func() []protocol.GovernanceRecord
	// FindRollback answers the handshake of a caller whose certificate is revoked. It must change no state.
	FindRollback func(caller string, request HandshakeRequest) HandshakeResponse
}

// Register adds the API to a server, for callers with the role. Without handlers.SignRoots it omits the
// signing methods.
func Register(target *transport.Server, role pki.Role, handlers Handlers) {
	var implementation peerpb.PeerServer = server{handlers: handlers}
	if handlers.SignRoots != nil {
		implementation = signingServer{server{handlers: handlers}}
	}
	peerpb.RegisterPeerServer(target.ForRole(role), implementation)
	if handlers.FindRollback != nil {
		target.SetRefusalHandler(peerpb.Peer_StreamRaft_FullMethodName, server{handlers: handlers}.reportRollback)
	}
}

func getCaller(ctx context.Context) string { return pki.GetName(transport.GetCaller(ctx)) }

type server struct {
	peerpb.UnimplementedPeerServer
	handlers Handlers
}

func (s server) Ping(ctx context.Context, request *peerpb.Status) (*peerpb.Status, error) {
	status, err := s.handlers.AnswerPing(getCaller(ctx), decodeStatus(request))
	return encodeStatus(status), err
}

func (s server) StreamRaft(stream peerpb.Peer_StreamRaftServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	response, consume, err := s.handlers.AcceptStream(getCaller(stream.Context()),
		decodeHandshake(first.GetHandshake()))
	if err != nil {
		return err
	}
	if err := stream.Send(encodeHandshakeResponse(response)); err != nil || response.Rollback != "" {
		return err
	}
	return consume(RaftStream{stream: stream})
}

// reportRollback precedes the refusal of a revoked certificate, which the rollback of a volume can have restored.
func (s server) reportRollback(stream transport.Stream) {
	var first peerpb.RaftFrame
	if stream.RecvMsg(&first) != nil {
		return
	}
	response := s.handlers.FindRollback(getCaller(stream.Context()), decodeHandshake(first.GetHandshake()))
	if response.Rollback != "" {
		_ = stream.SendMsg(encodeHandshakeResponse(response)) // The stream ends in either case.
	}
}

func (s server) DownloadPatch(stream peerpb.Peer_DownloadPatchServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	ctx, paced := stream.Context(), newPacedStream(stream)
	defer paced.Close()
	return s.handlers.SendPatch(ctx, getCaller(ctx), decodeSnapshotRequest(first.GetRequest()), paced)
}

func (s server) DownloadSnapshot(request *peerpb.SnapshotRequest, stream peerpb.Peer_DownloadSnapshotServer) error {
	ctx := stream.Context()
	// A byte stream's messages have the encoding of SnapshotChunk.
	return s.handlers.SendSnapshot(ctx, getCaller(ctx), decodeSnapshotRequest(request), transport.NewByteStream(stream))
}

type signingServer struct{ server }

func (s signingServer) SignRoots(ctx context.Context, request *peerpb.Roots) (*peerpb.Roots, error) {
	var keys []RootKey
	for _, root := range decodeRoots(request) {
		keys = append(keys, root.RootKey)
	}
	signed, err := s.handlers.SignRoots(ctx, getCaller(ctx), keys)
	return encodeRoots(signed), err
}

func (s signingServer) PushRoots(ctx context.Context, request *peerpb.Roots) (*peerpb.PushRootsResponse, error) {
	s.handlers.AddSignatures(getCaller(ctx), decodeRoots(request))
	return &peerpb.PushRootsResponse{}, nil
}

func (s signingServer) SignStatement(
	ctx context.Context, request *peerpb.Statement,
) (*peerpb.SignStatementResponse, error) {
	signed, err := s.handlers.SignStatement(ctx, request.GetTopic(), request.GetPayload())
	return &peerpb.SignStatementResponse{Signature: signed.Signature[:], Path: protocol.HashesToBytes(signed.Path)}, err
}

func (s signingServer) GetGovernance(context.Context, *peerpb.GovernanceRequest) (*peerpb.GovernanceHistory, error) {
	actions, err := json.Marshal(s.handlers.GetGovernance())
	return &peerpb.GovernanceHistory{Actions: actions}, err
}
