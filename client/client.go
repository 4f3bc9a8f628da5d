// Package client is the Go client of an arbiter cluster.
//
// A Client multiplexes concurrent calls over one WebSocket connection. A call fails over between replicas and is
// retried until it succeeds, is finally rejected, or its context ends, so give each context a deadline.
// protocol.GetReason returns the stable code of an error.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"arbiter/protocol"
)

// DefaultFailoverTimeout is the default of Options.FailoverTimeout.
const DefaultFailoverTimeout = 750 * time.Millisecond

var (
	// ErrClosed is returned after Client.Close.
	ErrClosed = errors.New("client is closed")
	// ErrUnreachable means that no connection was established, so the request was not sent.
	ErrUnreachable = errors.New("replica is unreachable")
	// ErrGenesisMismatch means that an endpoint belongs to another deployment.
	ErrGenesisMismatch = errors.New("genesis hash mismatch")
	// ErrInvalidResponse means that a result cannot be decoded or does not answer the request.
	ErrInvalidResponse = errors.New("invalid response")
)

// Options configures a Client. Only Endpoints is required.
type Options struct {
	// Endpoints are the replicas' URLs (http, https, ws or wss). The client uses one until it fails, starting with the first.
	Endpoints []string
	// GenesisHash pins the deployment. If it is zero, the first replica that answers determines it.
	GenesisHash protocol.Hash
	// Signers pins the replicas' certificate addresses. If it is empty, the replicas' own list is trusted.
	Signers []protocol.Address
	// SkipCertificateVerification returns roots unverified, for a caller that verifies them itself.
	SkipCertificateVerification bool
	// Identity authenticates each connection. A bonded identity, the sequencer and the custodian get priority.
	Identity *protocol.Signer
	// TLS configures https and wss endpoints. If it is nil, the system's root certificates are used.
	TLS *tls.Config
	// FailoverTimeout is how long a replica may be silent before the client leaves it.
	// Streams request three heartbeats per timeout.
	FailoverTimeout time.Duration
}

// Client is safe for concurrent use.
type Client struct {
	*deployment
	endpoints []*endpoint
	// failoverCount modulo len(endpoints) is the index of the endpoint in use.
	failoverCount atomic.Uint64
	// seenEpoch is the highest resolved epoch that the client has returned.
	seenEpoch       atomic.Uint64
	isSingleAttempt bool
}

// New validates the options and returns a client. It connects at the first call.
func New(options Options) (*Client, error) {
	if len(options.Endpoints) == 0 {
		return nil, errors.New("at least one endpoint is required")
	}
	if options.FailoverTimeout < 0 {
		return nil, fmt.Errorf("FailoverTimeout is %s, expected a positive duration", options.FailoverTimeout)
	}
	options.FailoverTimeout = cmp.Or(options.FailoverTimeout, DefaultFailoverTimeout)
	client := new(Client)
	for _, address := range options.Endpoints {
		endpoint, err := newEndpoint(address)
		if err != nil {
			return nil, err
		}
		client.endpoints = append(client.endpoints, endpoint)
	}
	client.deployment = newDeployment(options)
	return client, nil
}

// Close ends all calls, streams and connections, including those of SingleAttempt clients.
func (c *Client) Close() { c.cancel(ErrClosed) }

// SingleAttempt returns a client that makes one attempt per call or stream, on Options.Endpoints[index], and returns
// the replica's answer even if it is older than an earlier one. It shares the connections of c.
//
// A request that was not sent fails with ErrUnreachable. One that may have been sent but got no answer fails with
// the reason outcome_unknown.
func (c *Client) SingleAttempt(index int) *Client {
	return &Client{deployment: c.deployment, endpoints: c.endpoints[index : index+1], isSingleAttempt: true}
}

// Connect returns once the client has a connection, authenticated if Options.Identity is set. Calling it is optional.
func (c *Client) Connect(ctx context.Context) error {
	return c.retry(ctx, func(endpoint *endpoint) error {
		_, err := endpoint.getLink(ctx, c.deployment)
		return err
	})
}

// GetDomain returns the deployment's genesis and signature domain. Only the first call needs a replica.
func (c *Client) GetDomain(ctx context.Context) (*protocol.Domain, error) {
	if c.domain.Load() == nil {
		if err := c.Connect(ctx); err != nil {
			return nil, err
		}
	}
	return c.domain.Load(), nil
}
