package executor

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	"arbiter/internal/wire/httpconn"
	"arbiter/protocol"
)

// A guest signs a secret of its TLS connection, so the signature is useless on any other connection.
const (
	guestLabel           = "EXPORTER-arbiter-executor-guest"
	guestSignatureHeader = "arbiter-signature-bin"
)

// guestKeepaliveInterval is the silence before a guest sends a ping, and the timeout of that ping. gRPC also makes it
// the TCP user timeout. A missed heartbeat ends only a call, so only these replace a connection that has no reset.
const guestKeepaliveInterval = 10 * time.Second

// NewGuestClient returns a client for an executor's public_listen address. signer must be bonded.
//
// The executor is not authenticated: jobs hold no secret, and the arbiter accepts only its executors' receipts.
func NewGuestClient(address string, genesisHash protocol.Hash, signer protocol.DigestSigner) (*Client, error) {
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true} //nolint:gosec // See above.
	connection, err := grpc.NewClient("passthrough:///"+address,
		selectGuestDialer(address),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{
			Time: guestKeepaliveInterval, Timeout: guestKeepaliveInterval,
		}),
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

// selectGuestDialer returns a hedged dialer, unless the environment names a proxy, which only gRPC's own dialer uses.
func selectGuestDialer(address string) grpc.DialOption {
	request := &http.Request{URL: &url.URL{Scheme: "https", Host: address}}
	if proxy, _ := http.ProxyFromEnvironment(request); proxy != nil {
		return grpc.EmptyDialOption{}
	}
	return grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
		return httpconn.Dial(ctx, "tcp", address)
	})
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
	signer      protocol.DigestSigner
}

// GetRequestMetadata implements credentials.PerRPCCredentials.
func (c guestCredentials) GetRequestMetadata(ctx context.Context, _ ...string) (map[string]string, error) {
	request, _ := credentials.RequestInfoFromContext(ctx)
	digest, err := hashConnection(c.genesisHash, request.AuthInfo)
	if err != nil {
		return nil, err
	}
	signature, err := c.signer.SignDigestContext(ctx, digest)
	if err != nil {
		return nil, err
	}
	return map[string]string{guestSignatureHeader: string(signature[:])}, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials.
func (guestCredentials) RequireTransportSecurity() bool { return true }
