package executor

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"

	"arbiter/protocol"
)

// A guest signs a secret of its TLS connection, so the signature is useless on any other connection.
const (
	guestLabel           = "EXPORTER-arbiter-executor-guest"
	guestSignatureHeader = "arbiter-signature-bin"
)

// NewGuestClient returns a client for an executor's public_listen address. signer must be bonded.
//
// The executor is not authenticated: jobs hold no secret, and the arbiter accepts only its executors' receipts.
func NewGuestClient(address string, genesisHash protocol.Hash, signer *protocol.Signer) (*Client, error) {
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true} //nolint:gosec // See above.
	connection, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)),
		grpc.WithPerRPCCredentials(guestCredentials{genesisHash: genesisHash, signer: signer}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, MaxDelay: time.Second},
			MinConnectTimeout: guestHandshakeTimeout,
		}),
	)
	if err != nil {
		return nil, fmt.Errorf("executor address %q: %w", address, err)
	}
	return &Client{address: address, connection: connection, minTimeout: minHeartbeatTimeout}, nil
}

func hashConnection(genesisHash protocol.Hash, authInfo credentials.AuthInfo) (protocol.Hash, error) {
	info, isTLS := authInfo.(credentials.TLSInfo)
	if !isTLS {
		return protocol.Hash{}, errors.New("the connection does not use TLS")
	}
	secret, err := info.State.ExportKeyingMaterial(guestLabel, nil, len(protocol.Hash{}))
	return crypto.Keccak256Hash([]byte(guestLabel), genesisHash[:], secret), err
}

type guestCredentials struct {
	genesisHash protocol.Hash
	signer      *protocol.Signer
}

// GetRequestMetadata implements credentials.PerRPCCredentials.
func (c guestCredentials) GetRequestMetadata(ctx context.Context, _ ...string) (map[string]string, error) {
	request, _ := credentials.RequestInfoFromContext(ctx)
	digest, err := hashConnection(c.genesisHash, request.AuthInfo)
	if err != nil {
		return nil, err
	}
	signature := c.signer.SignDigest(digest)
	return map[string]string{guestSignatureHeader: string(signature[:])}, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials.
func (guestCredentials) RequireTransportSecurity() bool { return true }
