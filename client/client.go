// Package client is the Go client of an arbiter cluster.
//
// A Client multiplexes concurrent calls over WebSocket connections. A call fails over between replicas and is
// retried until it succeeds, is finally rejected, or its context ends, so give each context a deadline.
// protocol.GetReason returns the stable code of an error.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"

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
	// ErrSignersNotPinned means that a root cannot be verified, because Options.Signers is empty.
	ErrSignersNotPinned = errors.New("no signers are pinned, so no root can be verified")
)

// Options configures a Client. Endpoints is required, and a client that reads roots also needs Signers.
type Options struct {
	// Endpoints are the replicas' URLs (http, https, ws or wss). The client starts with the first, and uses one
	// until it fails or is slow.
	Endpoints []string
	// GenesisHash pins the deployment. If it is zero, the first replica that answers determines it.
	GenesisHash protocol.Hash
	// Signers pins the replicas' certificate addresses. If it is empty, roots fail with ErrSignersNotPinned.
	Signers []protocol.Address
	// TrustReportedSigners replaces an empty Signers with the list that a replica reports. That replica can then forge
	// any root.
	TrustReportedSigners bool
	// SkipCertificateVerification returns roots unverified, for a caller that verifies them itself.
	SkipCertificateVerification bool
	// Identity authenticates each connection. A bonded identity, and one with a role in the parameters, gets priority.
	// Set GenesisHash too, so that the first handshake already has it.
	// While it cannot sign, the client connects without it, and reconnects once it can.
	Identity protocol.DigestSigner
	// TLS configures https and wss endpoints. If it is nil, the system's root certificates are used.
	TLS *tls.Config
	// FailoverTimeout is the longest time for which a replica may be silent before the client tries the next one as
	// well. A dial waits a fifth of it, and so does a call to a replica whose round trips have been short.
	// Streams wait all of it, and request three heartbeats per timeout.
	FailoverTimeout time.Duration
	// GetHedgeDelay, if set, returns how long a call waits for a replica that is not silent before the client tries the
	// next one as well. A page of a list waits 100 ms longer, and SubmitAll 1 ms longer for each submission.
	// Without it, a call waits 10 s. It must be safe for concurrent use.
	GetHedgeDelay func() time.Duration
}

// Client is safe for concurrent use.
type Client struct {
	*deployment
	// pagePool equals mainPool in a client without an identity.
	mainPool, pagePool *pool
	selector           *selector
	// seenEpoch is the highest epoch whose certified root the client has returned.
	seenEpoch atomic.Uint64
	// reportedEpoch is the highest epoch that any other result has shown as resolved. It is one replica's word, so it
	// only makes a read linearizable, and never invalidates a response.
	reportedEpoch atomic.Uint64
	// unanswered holds the IDs of the submissions that got outcome_unknown. A SingleAttempt client has none.
	unanswered *lru.Cache[protocol.Hash, struct{}]
}

// selector holds the index of the endpoint in use. It is safe for concurrent use.
type selector struct {
	index           atomic.Int64
	isSingleAttempt bool
}

func newSelector(index int, isSingleAttempt bool) *selector {
	created := &selector{isSingleAttempt: isSingleAttempt}
	created.index.Store(int64(index))
	return created
}

func (s *selector) getIndex() int { return int(s.index.Load()) }

// replaceIndex does nothing if another call has already left the endpoint.
func (s *selector) replaceIndex(previous, next int) {
	s.index.CompareAndSwap(int64(previous), int64(next))
}

var webSocketSchemes = map[string]string{"http": "ws", "https": "wss", "ws": "ws", "wss": "wss"}

// New validates the options and returns a client. It connects at the first call.
func New(options Options) (*Client, error) {
	if len(options.Endpoints) == 0 {
		return nil, errors.New("at least one endpoint is required")
	}
	if options.FailoverTimeout < 0 {
		return nil, fmt.Errorf("FailoverTimeout is %s, expected a positive duration", options.FailoverTimeout)
	}
	options.FailoverTimeout = max(time.Millisecond, cmp.Or(options.FailoverTimeout, DefaultFailoverTimeout))
	var urls []string
	for _, address := range options.Endpoints {
		parsed, err := url.Parse(address)
		if err != nil || webSocketSchemes[parsed.Scheme] == "" || parsed.Host == "" {
			return nil, fmt.Errorf("endpoint %q: expected an http, https, ws or wss URL", address)
		}
		parsed.Scheme = webSocketSchemes[parsed.Scheme]
		urls = append(urls, parsed.String())
	}
	if local, isLocal := options.Identity.(*protocol.Signer); isLocal && local == nil {
		options.Identity = nil
	}
	client := &Client{deployment: newDeployment(options, urls), selector: newSelector(0, false)}
	client.unanswered = lru.NewCache[protocol.Hash, struct{}](unansweredCapacity)
	client.mainPool = newPool(client.lifetime, client.deployment)
	client.pagePool = client.mainPool
	if options.Identity != nil {
		client.pagePool = newPool(client.lifetime, client.deployment)
	}
	return client, nil
}

// Close ends all calls, streams and connections, including those of SingleAttempt clients.
func (c *Client) Close() { c.cancel(ErrClosed) }

// SingleAttempt returns a client that makes one attempt per call or stream, on Options.Endpoints[index], and returns
// the replica's answer even if it is older than an earlier one. It shares the connections of c.
//
// A request that was not sent fails with ErrUnreachable. One that may have been sent but got no answer fails with
// the reason outcome_unknown. A dial that outlasts FailoverTimeout goes on in the background, for a later call.
func (c *Client) SingleAttempt(index int) *Client {
	return &Client{
		deployment: c.deployment, mainPool: c.mainPool, pagePool: c.pagePool, selector: newSelector(index, true),
	}
}

// Connect returns once the client has a connection, authenticated if Options.Identity can sign.
// Calling it is optional.
// Unlike the other calls of a SingleAttempt client, it waits for the outcome of a slow dial until ctx ends.
func (c *Client) Connect(ctx context.Context) error {
	finishAtOnce := func(context.Context) (struct{}, error) { return struct{}{}, nil }
	connect := operation[struct{}]{
		selector: c.selector, pool: c.mainPool, startAttempt: func(*link) waitFunc[struct{}] { return finishAtOnce },
	}
	for {
		if _, err := connect.run(ctx); !errors.Is(err, errDialPending) || ctx.Err() != nil || c.lifetime.Err() != nil {
			return err
		}
	}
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
