package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"net"
	"regexp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/protocol"
)

const maxMemberCount = 9

var namePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9.-]{0,61}[a-z0-9])?$`)

// Member is one replica in the replicated membership record.
type Member struct {
	// Name is also the name in the replica's TLS certificate.
	Name string `json:"name"`
	// Address is the host:port of the peer listener.
	Address string           `json:"address"`
	Signer  protocol.Address `json:"signer"`
	// IsLearner is set from the addition of a member until it has caught up.
	IsLearner bool `json:"learner"`

	id uint64
}

func (m *Member) validate() error {
	if !namePattern.MatchString(m.Name) {
		return protocol.Errorf(protocol.ReasonMalformed, "name %q: expected 1 to 63 lowercase letters, digits, dots or hyphens", m.Name)
	}
	if _, _, err := net.SplitHostPort(m.Address); err != nil {
		return protocol.Errorf(protocol.ReasonMalformed, "address %q: expected host:port", m.Address)
	}
	if m.Signer == (protocol.Address{}) {
		return protocol.Errorf(protocol.ReasonMalformed, "signer of %q must not be the zero address", m.Name)
	}
	return nil
}

// getMemberID derives a Raft ID from a name, so that a replica with an empty disk knows its own.
// The result avoids 0 and the highest values, which Raft reserves.
func getMemberID(name string) uint64 {
	digest := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(digest[:])>>2 + 1
}

// cluster is the replicated membership record. It is immutable.
type cluster struct {
	// ID separates a restored cluster from survivors of the one that it replaces.
	ID      protocol.Hash `json:"id"`
	Members []Member      `json:"members"`

	voterIDs, learnerIDs []uint64
	// signers[i] belongs to voterIDs[i].
	signers []protocol.Address
}

func newCluster(id protocol.Hash, members []Member) (*cluster, error) {
	c := &cluster{ID: id}
	for _, member := range members {
		if err := member.validate(); err != nil {
			return nil, err
		}
		member.id = getMemberID(member.Name)
		for _, other := range c.Members {
			if other.id == member.id || other.Signer == member.Signer || other.Address == member.Address {
				return nil, protocol.Errorf(protocol.ReasonMalformed, "%q has the name, address or signer of member %q", member.Name, other.Name)
			}
		}
		if c.Members = append(c.Members, member); member.IsLearner {
			c.learnerIDs = append(c.learnerIDs, member.id)
		} else {
			c.voterIDs, c.signers = append(c.voterIDs, member.id), append(c.signers, member.Signer)
		}
	}
	if len(c.voterIDs) == 0 || len(members) > maxMemberCount {
		return nil, protocol.Errorf(protocol.ReasonMalformed, "the cluster would have %d voters of %d members, expected 1 to %d",
			len(c.voterIDs), len(members), maxMemberCount)
	}
	return c, nil
}

func decodeCluster(record []byte) (*cluster, error) {
	var decoded cluster
	if err := json.Unmarshal(record, &decoded); err != nil {
		return nil, err
	}
	return newCluster(decoded.ID, decoded.Members)
}

// find returns nil if there is no such member.
func (c *cluster) find(id uint64) *Member {
	for index := range c.Members {
		if c.Members[index].id == id {
			return &c.Members[index]
		}
	}
	return nil
}

func (c *cluster) getConfState() *raftpb.ConfState {
	return &raftpb.ConfState{Voters: slices.Clone(c.voterIDs), Learners: slices.Clone(c.learnerIDs)}
}

// applyChange adds a learner, promotes one or removes a member. Only an addition reads more than member.Name.
func (c *cluster) applyChange(kind raftpb.ConfChangeType, member Member) (*cluster, error) {
	members := slices.Clone(c.Members)
	index := slices.IndexFunc(members, func(other Member) bool { return other.Name == member.Name })
	switch {
	case kind == raftpb.ConfChangeAddLearnerNode:
		member.IsLearner = true
		members = append(members, member)
	case index < 0:
		return nil, protocol.Errorf(protocol.ReasonMalformed, "the cluster has no member %q", member.Name)
	case kind == raftpb.ConfChangeAddNode:
		members[index].IsLearner = false
	default:
		members = slices.Delete(members, index, index+1)
	}
	return newCluster(c.ID, members)
}
