package replica

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// peerSet keeps a connection to each other replica, with or without a session.
type peerSet struct {
	replica *Replica
	group   sync.WaitGroup

	mutex sync.RWMutex
	// byID is nil once the set is closed.
	byID map[uint64]*peer
}

func newPeerSet(r *Replica) *peerSet { return &peerSet{replica: r, byID: map[uint64]*peer{}} }

// add connects to a replica, at the configured address if there is one.
func (s *peerSet) add(name, address string) {
	if override, ok := s.replica.options.Peers[name]; ok {
		address = override
	}
	id := getMemberID(name)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := s.byID[id]
	if s.byID == nil || name == s.replica.options.Name || (known != nil && known.address == address) {
		return
	}
	if known != nil {
		known.stop()
	}
	ctx, stop := context.WithCancel(context.Background())
	added := &peer{replica: s.replica, id: id, name: name, address: address, stop: stop, control: newLane(), bulk: newLane()}
	s.byID[id] = added
	s.group.Go(func() { added.run(ctx) })
}

// setMembers connects to the members, and disconnects from all other replicas.
func (s *peerSet) setMembers(members []Member) {
	for _, member := range members {
		s.add(member.Name, member.Address)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, known := range s.byID {
		if !slices.ContainsFunc(members, func(member Member) bool { return member.id == id }) {
			known.stop()
			delete(s.byID, id)
		}
	}
}

func (s *peerSet) close() {
	s.mutex.Lock()
	for _, known := range s.byID {
		known.stop()
	}
	s.byID = nil
	s.mutex.Unlock()
	s.group.Wait()
}

func (s *peerSet) find(id uint64) *peer {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.byID[id]
}

func (s *peerSet) list() []*peer {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Collect(maps.Values(s.byID))
}

// getReport returns the answer to the last ping, or nil if that failed.
func (s *peerSet) getReport(id uint64) *report {
	if known := s.find(id); known != nil {
		return known.report.Load()
	}
	return nil
}

func (s *peerSet) isReady(id uint64) bool {
	last := s.getReport(id)
	return last != nil && last.IsReady
}

// getRoundTrip returns the round-trip time to the most distant peer.
func (s *peerSet) getRoundTrip() (longest time.Duration) {
	for _, known := range s.list() {
		longest = max(longest, time.Duration(known.roundTrip.Load()))
	}
	return min(longest, s.replica.options.ElectionTimeout/4)
}

// send never blocks. Raft tolerates the loss of any message.
func (s *peerSet) send(sender *session, message *raftpb.Message) {
	receiver := s.find(message.GetTo())
	if receiver == nil {
		return
	}
	target := receiver.control
	if kind := message.GetType(); kind == raftpb.MsgApp || kind == raftpb.MsgProp {
		target = receiver.bulk
	}
	select {
	case target <- outgoing{sender, message}:
	default:
	}
}
