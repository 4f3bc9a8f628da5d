package replica

import (
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus"
	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/storage"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// Replayer applies committed entries to a store outside a cluster, with the same effects and state hashes as a replica.
// It implements archive.Machine.
type Replayer struct {
	store    *hashedStore
	machine  *machine
	members  *membership.Record
	position storage.Position
}

// NewReplayer continues from the state in store, which has the position and the membership record.
func NewReplayer(
	domain *protocol.Domain, store tournament.Store, position storage.Position, clusterRecord []byte,
) (*Replayer, error) {
	members, err := membership.Decode(clusterRecord)
	if err != nil {
		return nil, err
	}
	r := &Replayer{store: &hashedStore{Store: store}, members: members, position: position}
	r.machine = &machine{
		options:        &Options{Name: "this program", Domain: domain, MaxRuleVersion: protocol.LatestRuleVersion},
		rejectionCount: new(atomic.Uint64), tournament: tournament.Open(domain, r.store),
	}
	return r, nil
}

// GetMembers returns the membership after the last entry.
func (r *Replayer) GetMembers() *membership.Record { return r.members }

// GetClusterID returns the ID in the membership.
func (r *Replayer) GetClusterID() protocol.Hash { return r.members.ClusterID }

// GetPosition returns the last entry.
func (r *Replayer) GetPosition() storage.Position { return r.position }

// ApplyEntry applies the next entry. After an error, the store is unusable.
func (r *Replayer) ApplyEntry(entry *raftpb.Entry) (err error) {
	r.store.hasher.Start(r.position.StateHash)
	if consensus.HasCommands(entry) {
		_, err = r.machine.ApplyEntry(entry.GetData())
	} else if entry.GetType() == raftpb.EntryConfChange {
		err = r.applyMemberChange(entry.GetData())
	}
	r.position = storage.Position{Index: entry.GetIndex(), Term: entry.GetTerm(), StateHash: r.store.hasher.Sum()}
	return err
}

func (r *Replayer) applyMemberChange(data []byte) error {
	_, change, err := consensus.DecodeMemberChange(data)
	if err != nil {
		return err
	}
	changed, refusal := r.members.Apply(change.Change)
	if refusal != nil || r.machine.ApplyMemberChange(r.members, changed, change.Change) != nil {
		return nil //nolint:nilerr // A refused change is committed, and has no effect.
	}
	encoded, err := changed.Encode()
	r.store.hasher.AddCluster(encoded)
	r.members = changed
	return err
}

// hashedStore hashes the writes to a store as storage.State does.
type hashedStore struct {
	tournament.Store
	hasher storage.StateHasher
}

func (s *hashedStore) Set(key, value []byte) {
	s.hasher.AddSet(key, value)
	s.Store.Set(key, value)
}

func (s *hashedStore) SetBodyAt(key, encoded []byte, offset int) {
	if offset == 0 {
		s.hasher.AddSet(key, encoded)
	} else {
		s.hasher.AddBody(key, encoded)
	}
	s.Store.Set(key, encoded)
}

func (s *hashedStore) Delete(key []byte) {
	s.hasher.AddDelete(key)
	s.Store.Delete(key)
}
