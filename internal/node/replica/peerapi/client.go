package peerapi

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"arbiter/internal/node/replica/peerapi/peerpb"
	"arbiter/internal/platform/transport"
	"arbiter/protocol"
)

// Client is one TCP connection to a replica, which is established again after each failure.
// It is safe for concurrent use.
type Client struct {
	connection *grpc.ClientConn
	stub       peerpb.PeerClient
	// isVersion1 is set from the refusal of version 2 until a ping shows that the replica has been upgraded.
	isVersion1 atomic.Bool
}

// Dial returns a client. It connects on first use.
func Dial(address string, tlsConfig *tls.Config) (*Client, error) {
	connection, err := transport.Dial(address, tlsConfig)
	if err != nil {
		return nil, err
	}
	return &Client{connection: connection, stub: peerpb.NewPeerClient(connection)}, nil
}

// Close ends the connection and its calls.
func (c *Client) Close() error { return c.connection.Close() }

// IsEstablished reports whether the connection has completed its handshakes and has not failed since.
func (c *Client) IsEstablished() bool { return c.connection.GetState() == connectivity.Ready }

func isUnimplemented(err error) bool { return status.Code(err) == codes.Unimplemented }

// Ping sends this replica's status, and returns the peer's.
func (c *Client) Ping(ctx context.Context, own Status) (Status, error) {
	if !c.isVersion1.Load() {
		answer, err := c.stub.Ping(ctx, encodeStatus(own))
		if !isUnimplemented(err) {
			return decodeStatus(answer), err
		}
	}
	answer, err := pingMethod.Call(ctx, c.connection, own)
	c.isVersion1.Store(err == nil && answer.MaxRuleVersion == 0)
	return answer, err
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
	if isUnimplemented(err) {
		return c.openVersion1Stream(ctx, request)
	}
	response := HandshakeResponse{answer.GetRollback(), MaxRuleVersion(answer.GetMaxRuleVersion())}
	return RaftStream{stream: stream}, response, err
}

// DownloadSnapshot returns the encoded snapshot, which is readable until ctx ends.
func (c *Client) DownloadSnapshot(ctx context.Context, request SnapshotRequest) (io.Reader, error) {
	stream, err := c.stub.DownloadSnapshot(ctx, &peerpb.SnapshotRequest{
		NeedsCommit: request.NeedsCommit, MinIndex: request.MinIndex, MaxRuleVersion: uint64(request.MaxRuleVersion),
	})
	if err != nil {
		return nil, err
	}
	reader := transport.NewByteStream(stream)
	if _, err := reader.Read(nil); !isUnimplemented(err) { // The empty read waits for the first chunk.
		return reader, err
	}
	version1Stream, err := snapshotMethod.Open(ctx, c.connection, request)
	return transport.NewByteStream(version1Stream), err
}

// SignRoots returns the peer's signature for each root.
func (c *Client) SignRoots(ctx context.Context, keys []RootKey) ([]SignedRoot, error) {
	roots := make([]SignedRoot, len(keys))
	for index, key := range keys {
		roots[index].RootKey = key
	}
	if !c.isVersion1.Load() {
		answer, err := c.stub.SignRoots(ctx, encodeRoots(roots))
		return decodeRoots(answer), err
	}
	signatures, err := signMethod.Call(ctx, c.connection, keys)
	roots = roots[:min(len(roots), len(signatures))]
	for index := range roots {
		roots[index].Signature = signatures[index]
	}
	return roots, err
}

// PushRoots delivers this replica's signatures. A peer with version 1 refuses them, and requests them instead.
func (c *Client) PushRoots(ctx context.Context, roots []SignedRoot) error {
	_, err := c.stub.PushRoots(ctx, encodeRoots(roots))
	return err
}

// SignStatement returns the peer's signature for a statement.
func (c *Client) SignStatement(ctx context.Context, topic string, payload []byte) (protocol.Signature, error) {
	answer, err := c.stub.SignStatement(ctx, &peerpb.Statement{Topic: topic, Payload: payload})
	return decodeSignature(answer.GetSignature()), err
}
