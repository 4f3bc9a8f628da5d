// Package peers keeps a replica's outgoing connections: it pings the other replicas, and sends them Raft messages.
package peers

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/platform/transport"
)

// Options configures a Set. The set calls the functions from its own goroutines, with no lock held.
type Options struct {
	// Name is this replica's.
	Name string
	// Addresses maps names to addresses. It overrides the addresses in the membership record.
	Addresses map[string]string
	Dialer    transport.Dialer
	ClientTLS func(name string) *tls.Config
	// PingTimeout is the silence after which established connections are replaced. Slow pings can triple it.
	PingTimeout time.Duration
	Logger      *slog.Logger

	// GetStatus returns the status that this replica sends in a ping.
	GetStatus func() peerapi.Status
	// CheckAnswer receives the result of each ping, and returns an error if the peer is to count as unreachable.
	CheckAnswer func(peer *Peer, answer *peerapi.Status, err error) error
	// CheckCertificate returns an error if a peer's certificate has been revoked.
	CheckCertificate func(*x509.Certificate) error
	// OnReconnect, if set, is called when the connections to the named peer are replaced.
	OnReconnect func(name string)
}

// Set holds a Peer for each other replica, whether or not this one takes part in Raft. It is safe for concurrent use.
type Set struct {
	options Options
	// sender is nil while the replica takes no part in Raft.
	sender atomic.Pointer[Sender]
	group  sync.WaitGroup

	mutex sync.RWMutex
	// byID is nil once the set is closed.
	byID map[uint64]*Peer
}

// NewSet returns an empty set.
func NewSet(options Options) *Set { return &Set{options: options, byID: map[uint64]*Peer{}} }

// Add connects to a replica, at the configured address if there is one.
func (s *Set) Add(name, address string) {
	if override, ok := s.options.Addresses[name]; ok {
		address = override
	}
	id := membership.ComputeID(name)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := s.byID[id]
	if s.byID == nil || name == s.options.Name || (known != nil && known.address == address) {
		return
	}
	if known != nil {
		known.stop()
	}
	ctx, stop := context.WithCancel(context.Background())
	added := &Peer{
		ID: id, Name: name, set: s, address: address, stop: stop, control: newSendQueue(), bulk: newSendQueue(),
	}
	s.byID[id] = added
	s.group.Go(func() { added.run(ctx) })
}

// SetMembers connects to the members, and disconnects from all other replicas.
func (s *Set) SetMembers(members *membership.Record) {
	for _, member := range members.Members {
		s.Add(member.Name, member.Address)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, known := range s.byID {
		if members.FindMember(id) == nil {
			known.stop()
			delete(s.byID, id)
		}
	}
}

// Close disconnects from all peers for good.
func (s *Set) Close() {
	s.mutex.Lock()
	for _, known := range s.byID {
		known.stop()
	}
	s.byID = nil
	s.mutex.Unlock()
	s.group.Wait()
}

// Find returns nil if there is no such peer.
func (s *Set) Find(id uint64) *Peer {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.byID[id]
}

// List returns the peers in random order.
func (s *Set) List() []*Peer {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Collect(maps.Values(s.byID))
}

// GetAddresses maps the name of each peer to its address.
func (s *Set) GetAddresses() map[string]string {
	addresses := map[string]string{}
	for _, known := range s.List() {
		addresses[known.Name] = known.address
	}
	return addresses
}

// ListWithConfigured is List, plus a Peer without connections for each other name in Options.Addresses or in
// extraAddresses.
func (s *Set) ListWithConfigured(extraAddresses map[string]string) []*Peer {
	listed, addresses := s.List(), map[string]string{}
	maps.Copy(addresses, extraAddresses)
	maps.Copy(addresses, s.options.Addresses)
	for name, address := range addresses {
		if name != s.options.Name && !slices.ContainsFunc(listed, func(peer *Peer) bool { return peer.Name == name }) {
			listed = append(listed, &Peer{ID: membership.ComputeID(name), Name: name, set: s, address: address})
		}
	}
	return listed
}

// GetClient returns the connection for short calls to a peer, or nil if there is none.
func (s *Set) GetClient(id uint64) *peerapi.Client {
	if known := s.Find(id); known != nil {
		return known.controlClient.Load()
	}
	return nil
}

// GetStatus returns the answer to the last ping, or nil if that failed.
func (s *Set) GetStatus(id uint64) *peerapi.Status {
	if known := s.Find(id); known != nil {
		return known.status.Load()
	}
	return nil
}

// IsReady reports whether a peer was ready at the last ping.
func (s *Set) IsReady(id uint64) bool {
	status := s.GetStatus(id)
	return status != nil && status.IsReady
}

// WasReadyWithin is IsReady, but false if the last answer is older than maxAge.
func (s *Set) WasReadyWithin(id uint64, maxAge time.Duration) bool {
	status := s.GetStatus(id)
	return status != nil && status.IsReady && time.Since(status.ReceivedAt) <= maxAge
}

// IsResponsive reports whether a peer has answered a ping recently, and quickly enough to do so all the time.
func (s *Set) IsResponsive(id uint64) bool {
	known, status := s.Find(id), s.GetStatus(id)
	return known != nil && status != nil &&
		max(time.Since(status.ReceivedAt), pingInterval+time.Duration(known.pingDuration.Load())) <= maxResponsiveAge
}

// GetRoundTrip returns the round-trip time to the most distant of the peers with the IDs.
func (s *Set) GetRoundTrip(ids []uint64) (longest time.Duration) {
	for _, id := range ids {
		if known := s.Find(id); known != nil {
			longest = max(longest, time.Duration(known.roundTrip.Load()))
		}
	}
	return longest
}

// WasReachableAt reports whether a peer's current connection was up at the time, with no known interruption since.
func (s *Set) WasReachableAt(id uint64, at time.Time) bool {
	known := s.Find(id)
	if known == nil {
		return false
	}
	since := known.reachableSince.Load()
	return since != nil && !since.After(at)
}

// GetNeededIndex returns the lowest index after which a reachable peer needs the log, or 0.
func (s *Set) GetNeededIndex() (lowest uint64) {
	for _, known := range s.List() {
		status := known.status.Load()
		if status != nil && status.NeededIndex != 0 && (lowest == 0 || status.NeededIndex < lowest) {
			lowest = status.NeededIndex
		}
	}
	return lowest
}

// GetLastNeededIndex returns the lowest index from minIndex on after which one of the peers with the IDs needed the log
// when it last answered, or 0.
func (s *Set) GetLastNeededIndex(ids []uint64, minIndex uint64) (lowest uint64) {
	for _, id := range ids {
		if known := s.Find(id); known != nil {
			if index := known.lastNeededIndex.Load(); index >= max(minIndex, 1) && (lowest == 0 || index < lowest) {
				lowest = index
			}
		}
	}
	return lowest
}
