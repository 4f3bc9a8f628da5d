package peerapi

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"arbiter/internal/node/consensus/peerapi/peerpb"
	"arbiter/internal/platform/transport"
	"arbiter/protocol"
)

// Client is one TCP connection to a replica, which is established again after each failure.
// It is safe for concurrent use.
type Client struct {
	connection *grpc.ClientConn
	stub       peerpb.PeerClient
}

// Dial returns a client. It connects on first use.
func Dial(dialer transport.Dialer, address string, tlsConfig *tls.Config) (*Client, error) {
	connection, err := dialer.Dial(address, tlsConfig)
	if err != nil {
		return nil, err
	}
	return &Client{connection: connection, stub: peerpb.NewPeerClient(connection)}, nil
}

// Close ends the connection and its calls.
func (c *Client) Close() error { return c.connection.Close() }

// IsEstablished reports whether the connection has completed its handshakes and has not failed since.
func (c *Client) IsEstablished() bool { return c.connection.GetState() == connectivity.Ready }

// WaitUntilEstablished returns once IsEstablished holds, or ctx ends.
func (c *Client) WaitUntilEstablished(ctx context.Context) {
	for state := c.connection.GetState(); state != connectivity.Ready && c.connection.WaitForStateChange(ctx, state); {
		state = c.connection.GetState()
	}
}

// Ping sends this replica's status, and returns the peer's.
func (c *Client) Ping(ctx context.Context, own Status) (Status, error) {
	answer, err := c.stub.Ping(ctx, encodeStatus(own))
	return decodeStatus(answer), err
}

// OpenRaftStream makes the handshake of a stream, which ends with ctx.
func (c *Client) OpenRaftStream(ctx context.Context, request HandshakeRequest) (RaftStream, HandshakeResponse, error) {
	stream, err := c.stub.StreamRaft(ctx)
	if err != nil {
		return RaftStream{}, HandshakeResponse{}, err
	}
	// After io.EOF, Recv reports why the server ended the stream.
	err = stream.Send(&peerpb.RaftFrame{Handshake: encodeHandshake(request)})
	if err != nil && !errors.Is(err, io.EOF) {
		return RaftStream{}, HandshakeResponse{}, err
	}
	answer, err := stream.Recv()
	return RaftStream{stream: stream}, decodeHandshakeResponse(answer), err
}

// DownloadPatch returns the stream for storage.Directory.StagePatch, which ends with ctx. If the peer's release has
// only DownloadSnapshot, the first read fails with an error for which IsUnsupported is true.
func (c *Client) DownloadPatch(ctx context.Context, request SnapshotRequest) (io.ReadWriteCloser, error) {
	stream, err := c.stub.DownloadPatch(ctx)
	if err != nil {
		return nil, err
	}
	// After io.EOF, the first read reports why the server ended the stream.
	err = stream.Send(&peerpb.PatchFrame{Request: encodeSnapshotRequest(request)})
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return newPacedStream(stream), nil
}

// IsUnsupported reports whether err means that the peer's release lacks the method.
func IsUnsupported(err error) bool { return status.Code(err) == codes.Unimplemented }

// DownloadSnapshot returns the encoded snapshot, which is readable until ctx ends.
func (c *Client) DownloadSnapshot(ctx context.Context, request SnapshotRequest) (io.Reader, error) {
	stream, err := c.stub.DownloadSnapshot(ctx, encodeSnapshotRequest(request))
	if err != nil {
		return nil, err
	}
	return transport.NewByteStream(stream), nil
}

// SignRoots returns the peer's signature for each root.
func (c *Client) SignRoots(ctx context.Context, keys []RootKey) ([]SignedRoot, error) {
	roots := make([]SignedRoot, len(keys))
	for index, key := range keys {
		roots[index].RootKey = key
	}
	answer, err := c.stub.SignRoots(ctx, encodeRoots(roots))
	return decodeRoots(answer), err
}

// PushRoots delivers this replica's signatures.
func (c *Client) PushRoots(ctx context.Context, roots []SignedRoot) error {
	_, err := c.stub.PushRoots(ctx, encodeRoots(roots))
	return err
}

// GetGovernance returns the actions that the peer claims to have verified.
func (c *Client) GetGovernance(ctx context.Context) (history []protocol.GovernanceRecord, err error) {
	answer, err := c.stub.GetGovernance(ctx, &peerpb.GovernanceRequest{})
	if err == nil {
		err = json.Unmarshal(answer.GetActions(), &history)
	}
	return history, err
}

// SignStatement returns the peer's signature for a statement.
func (c *Client) SignStatement(ctx context.Context, topic string, payload []byte) (protocol.BatchSignature, error) {
	answer, err := c.stub.SignStatement(ctx, &peerpb.Statement{Topic: topic, Payload: payload})
	path := protocol.BytesToHashes(answer.GetPath())
	path = path[:min(len(path), protocol.MaxBatchDepth)]
	return protocol.BatchSignature{Signature: decodeSignature(answer.GetSignature()), Path: path}, err
}
