package group

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/transport"
	"arbiter/internal/rollup/group/grouppb"
	"arbiter/internal/wire/quorum"
	"arbiter/internal/wire/retry"
	"arbiter/protocol"
)

const (
	// statusTimeout is the time after which a node that has not answered counts as unreachable.
	statusTimeout = 2 * time.Second
	// confirmationInterval paces ConfirmValues, for which each seal waits.
	confirmationInterval = 10 * time.Millisecond
)

// links holds a connection to each node that has been called. It is safe for concurrent use.
type links struct {
	identity          *pki.Identity
	getRevokedSerials func() []protocol.Hash

	mutex sync.Mutex
	// connections is keyed by name and address.
	connections map[[2]string]*grpc.ClientConn
	isClosed    bool
}

func (l *links) newClientConfig(name string) *tls.Config {
	return l.identity.NewClientConfig(pki.RoleRollup, name)
}

func (l *links) getClient(name, address string) (grouppb.NodeClient, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return nil, net.ErrClosed
	}
	key := [2]string{name, address}
	if l.connections[key] == nil {
		connection, err := transport.DialWithRevocations(address, l.newClientConfig(name), l.getRevokedSerials)
		if err != nil {
			return nil, err
		}
		l.connections[key] = connection
	}
	return grouppb.NewNodeClient(l.connections[key]), nil
}

// closeConnections ends the calls to a node that has missed a ping. Later calls use a new connection, which does not
// inherit TCP's retransmission backoff.
func (l *links) closeConnections(name string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for key, connection := range l.connections {
		if key[0] == name {
			delete(l.connections, key)
			go connection.Close() //nolint:errcheck // It can wait for a blocked socket.
		}
	}
}

func (l *links) close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	for _, connection := range l.connections {
		_ = connection.Close()
	}
}

// getAddresses returns every known node by name. A configured address overrides a stored one.
func (l *Log) getAddresses() map[string]string {
	addresses := l.callers.getAddresses()
	if seed, err := l.getCurrentSeed(); err == nil {
		maps.Copy(addresses, seed.GetMembers())
	}
	for _, member := range l.host.GetState().Members.Members {
		addresses[member.Name] = member.Address
	}
	maps.Copy(addresses, l.options.Peers)
	return addresses
}

// getCurrentSeed returns the seed without its inputs, or nil if the node has a log.
func (l *Log) getCurrentSeed() (*grouppb.Seed, error) {
	if hasLog(l.host.GetDirectory()) {
		return nil, nil
	}
	seed, err := l.loadSeed()
	if err != nil {
		return nil, err
	}
	seed.Inputs = nil
	return seed, nil
}

func (l *Log) getClient(name string) (grouppb.NodeClient, error) {
	return l.links.getClient(name, l.getAddresses()[name])
}

func (l *Log) callNode(ctx context.Context, name string, call func(context.Context, grouppb.NodeClient) error) error {
	client, err := l.getClient(name)
	if err == nil {
		err = call(ctx, client)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// collectStatuses returns the status of each known node of this chain that answers, this one included.
func (l *Log) collectStatuses(ctx context.Context) map[string]*grouppb.Status {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	addresses := l.getAddresses()
	answers := make(chan *grouppb.Status)
	for name := range addresses {
		go func() { answers <- l.requestStatus(ctx, name) }()
	}
	statuses := map[string]*grouppb.Status{}
	for range addresses {
		if status := <-answers; status != nil {
			statuses[status.GetName()] = status
		}
	}
	return statuses
}

// requestStatus returns nil if the named node does not answer, or has another chain. The host logs unreachable nodes.
func (l *Log) requestStatus(ctx context.Context, name string) (status *grouppb.Status) {
	if name == l.name {
		status, _ = nodeServer{log: l}.GetStatus(ctx, nil)
	} else if client, err := l.getClient(name); err == nil {
		status, _ = client.GetStatus(ctx, &grouppb.Empty{})
	}
	if status.GetName() != name || !bytes.Equal(status.GetChainHash(), l.options.ChainHash[:]) {
		return nil
	}
	return status
}

// ValueReader returns the stored value of each key, or an error if one is absent. Snapshots are read through it.
type ValueReader func(ctx context.Context, keys [][]byte) ([][]byte, error)

// ListValueReaders returns the ValueReader of each other member by name.
func (l *Log) ListValueReaders() map[string]ValueReader {
	readers := map[string]ValueReader{}
	for name := range getMemberAddresses(l.host.GetState().Members) {
		readers[name] = func(ctx context.Context, keys [][]byte) ([][]byte, error) {
			return l.readValues(ctx, name, keys)
		}
	}
	delete(readers, l.name)
	return readers
}

func (l *Log) readValues(ctx context.Context, name string, keys [][]byte) ([][]byte, error) {
	if name == l.name {
		return l.options.Chain.ReadValues(ctx, keys)
	}
	client, err := l.getClient(name)
	if err != nil {
		return nil, err
	}
	values, err := client.ReadValues(ctx, &grouppb.ByteStrings{Items: keys})
	if err == nil && len(values.GetItems()) != len(keys) {
		return nil, fmt.Errorf("%s returned %d values, expected %d", name, len(values.GetItems()), len(keys))
	}
	return values.GetItems(), err
}

// ConfirmValues reports whether a majority of the members has this node's values for keys. It waits up to statusTimeout
// for members that lack a key.
func (l *Log) ConfirmValues(ctx context.Context, keys [][]byte) bool {
	expected, err := l.options.Chain.ReadValues(ctx, keys)
	if err != nil {
		return false
	}
	isEqual, _, _ := quorum.Reader[string, bool]{
		Nodes:   slices.Collect(maps.Keys(getMemberAddresses(l.host.GetState().Members))),
		Timeout: statusTimeout, RetryDelay: retry.NewConstant(confirmationInterval),
		Query: func(ctx context.Context, name string) (bool, error) {
			values, err := l.readValues(ctx, name, keys)
			return slices.EqualFunc(values, expected, bytes.Equal), err
		},
	}.ReadMajority(ctx, quorum.IsEqual, quorum.FailEarly)
	return isEqual
}

// serveCalls answers other nodes and operators until ctx ends.
func (l *Log) serveCalls(ctx context.Context, listener net.Listener) error {
	server := transport.NewServer()
	server.SetCertificateCheck(l.host.CheckCertificate)
	peerapi.Register(server, pki.RoleRollup, l.getPeerHandlers())
	grouppb.RegisterNodeServer(server.ForRole(pki.RoleRollup), nodeServer{log: l})
	grouppb.RegisterAdminServer(server.ForRole(pki.RoleOperator), adminServer{log: l})
	return server.Serve(ctx, listener, l.options.Identity.NewServerConfig(pki.RoleRollup, pki.RoleOperator))
}

type nodeServer struct {
	grouppb.UnimplementedNodeServer
	log *Log
}

func (s nodeServer) GetStatus(context.Context, *grouppb.Empty) (*grouppb.Status, error) {
	seed, err := s.log.getCurrentSeed()
	if err != nil {
		return nil, err
	}
	status := s.log.getStatus()
	status.Seed = seed
	return status, nil
}

func (s nodeServer) JoinGroup(ctx context.Context, request *grouppb.JoinRequest) (*grouppb.Empty, error) {
	return &grouppb.Empty{}, s.log.addFollower(ctx, pki.GetName(transport.GetCaller(ctx)), request.GetAddress())
}

func (s nodeServer) SubmitTransaction(ctx context.Context, request *grouppb.Transaction) (*grouppb.BlockNumber, error) {
	block, err := s.log.queueTransaction(ctx, request)
	return &grouppb.BlockNumber{Number: block}, err
}

func (s nodeServer) ReadValues(ctx context.Context, keys *grouppb.ByteStrings) (*grouppb.ByteStrings, error) {
	values, err := s.log.options.Chain.ReadValues(ctx, keys.GetItems())
	return &grouppb.ByteStrings{Items: values}, err
}

// DiscardLog refuses to leave a working log, so that one node's certificate cannot end it.
func (s nodeServer) DiscardLog(ctx context.Context, _ *grouppb.Empty) (*grouppb.Empty, error) {
	if _, err := s.log.getIncarnation(); err == nil {
		return nil, errors.New("the input log has a majority")
	}
	return &grouppb.Empty{}, s.log.discardLog(ctx)
}

func (s nodeServer) CreateLog(ctx context.Context, _ *grouppb.Empty) (*grouppb.Empty, error) {
	return &grouppb.Empty{}, s.log.createPromotedLog(ctx)
}
