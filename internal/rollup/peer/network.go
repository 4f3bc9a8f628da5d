// Package peer connects the input logs of rollup nodes to each other and to operators, over gRPC with mutual TLS.
package peer

import (
	"context"
	"crypto/x509"
	"errors"
	"log/slog"
	"net"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/transport"
	"arbiter/internal/rollup/inputlog"
	"arbiter/protocol"
)

// envelope keeps nodes with different genesis files or [chain] tables from counting each other.
type envelope[Content any] struct {
	ChainHash protocol.Hash `json:"chainHash"`
	Content   Content       `json:"content"`
}

type method[Request, Response any] = transport.Method[envelope[Request], Response]

const servicePrefix = "/arbiter.rollup.v1/"

var (
	exchangeMethod = method[inputlog.Request, inputlog.Status]{Name: servicePrefix + "Exchange", Role: pki.RoleRollup}
	fetchMethod    = method[protocol.Uint64, inputlog.Page]{Name: servicePrefix + "FetchInputs", Role: pki.RoleRollup}
	submitMethod   = method[[]byte, protocol.Uint64]{Name: servicePrefix + "Submit", Role: pki.RoleRollup}
)

// Network implements inputlog.Network. It is safe for concurrent use.
type Network struct {
	identity  *pki.Identity
	chainHash protocol.Hash
	logger    *slog.Logger

	// mutex guards links, which is nil once Serve has returned, and each link's isFailing.
	mutex sync.Mutex
	links map[inputlog.Member]*link
}

type link struct {
	connection *grpc.ClientConn
	isFailing  bool
}

// NewNetwork returns the network of the nodes with chainHash. Serve releases its connections.
func NewNetwork(identity *pki.Identity, chainHash protocol.Hash, logger *slog.Logger) *Network {
	return &Network{identity: identity, chainHash: chainHash, logger: logger, links: map[inputlog.Member]*link{}}
}

// Exchange implements inputlog.Network.
func (n *Network) Exchange(
	ctx context.Context, peer inputlog.Member, request inputlog.Request,
) (inputlog.Status, error) {
	return callPeer(ctx, n, peer, exchangeMethod, request)
}

// FetchInputs implements inputlog.Network.
func (n *Network) FetchInputs(
	ctx context.Context, peer inputlog.Member, afterBlock protocol.Uint64,
) (inputlog.Page, error) {
	return callPeer(ctx, n, peer, fetchMethod, afterBlock)
}

// Submit implements inputlog.Network.
func (n *Network) Submit(ctx context.Context, peer inputlog.Member, transaction []byte) (protocol.Uint64, error) {
	return callPeer(ctx, n, peer, submitMethod, transaction)
}

// Serve answers other nodes and operators until ctx ends.
func (n *Network) Serve(
	ctx context.Context, listener net.Listener, log *inputlog.Log, readValues ValueReader,
	getRevokedSerials func() []protocol.Hash,
) error {
	defer n.closeLinks()
	server := transport.NewServer()
	server.SetCertificateCheck(func(certificate *x509.Certificate) error {
		return pki.CheckNotRevoked(certificate, getRevokedSerials())
	})
	handlePeerCall(n, server, exchangeMethod, log.HandleExchange)
	handlePeerCall(n, server, submitMethod, log.HandleSubmit)
	handlePeerCall(n, server, fetchMethod, func(_ context.Context, afterBlock protocol.Uint64) (inputlog.Page, error) {
		return log.HandleFetch(afterBlock)
	})
	handlePeerCall(n, server, valuesMethod, readValues)
	n.registerAdmin(server, log)
	return server.Serve(ctx, listener, n.identity.NewServerConfig(pki.RoleRollup, pki.RoleOperator))
}

func handlePeerCall[Request, Response any](
	n *Network, server *transport.Server, m method[Request, Response],
	handle func(context.Context, Request) (Response, error),
) {
	m.HandleCall(server, func(ctx context.Context, request envelope[Request]) (response Response, err error) {
		if request.ChainHash != n.chainHash {
			return response, errors.New("the nodes have different genesis files or [chain] tables")
		}
		return handle(ctx, request.Content)
	})
}

func callPeer[Request, Response any](
	ctx context.Context, n *Network, peer inputlog.Member, m method[Request, Response], request Request,
) (response Response, err error) {
	target, err := n.getLink(peer)
	if err != nil {
		return response, err
	}
	response, err = m.Call(ctx, target.connection, envelope[Request]{ChainHash: n.chainHash, Content: request})
	if ctx.Err() != nil || protocol.GetReason(err) != "" || status.Code(err) == codes.Canceled {
		return response, err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err != nil && !target.isFailing {
		n.logger.Warn("a call to another rollup node failed", "peer", peer.Name, "address", peer.Address, "error", err)
	}
	target.isFailing = err != nil
	return response, err
}

func (n *Network) getLink(peer inputlog.Member) (*link, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.links == nil {
		return nil, net.ErrClosed
	}
	if n.links[peer] == nil {
		connection, err := transport.Dial(peer.Address, n.identity.NewClientConfig(pki.RoleRollup, peer.Name))
		if err != nil {
			return nil, err
		}
		n.links[peer] = &link{connection: connection}
	}
	return n.links[peer], nil
}

func (n *Network) closeLinks() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, open := range n.links {
		_ = open.connection.Close()
	}
	n.links = nil
}
