// Package membership defines the replicated record of a cluster's members, and the history of its signers.
// It does no I/O, and every replica derives the same record from the same changes.
package membership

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

const (
	// maxVoterCount includes the learners that will become voters.
	maxVoterCount     = 9
	maxNonVotingCount = 16
)

var namePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9.-]{0,61}[a-z0-9])?$`)

// Member is one replica.
type Member struct {
	// Name is also the name in the replica's TLS certificate.
	Name string `json:"name"`
	// Address is the host:port of the peer listener.
	Address string           `json:"address"`
	Signer  protocol.Address `json:"signer"`
	// IsLearner is set while the member has no vote: from its addition until it has caught up.
	IsLearner bool `json:"learner"`
	// IsNonVoting marks a learner that is never promoted.
	IsNonVoting bool `json:"nonVoting,omitzero"`
}

func (m *Member) validate() error {
	if !namePattern.MatchString(m.Name) {
		return newMalformedError("name %q: expected 1 to 63 lowercase letters, digits, dots or hyphens", m.Name)
	}
	if _, _, err := net.SplitHostPort(m.Address); err != nil {
		return newMalformedError("address %q: expected host:port", m.Address)
	}
	return nil
}

func newMalformedError(format string, arguments ...any) error {
	return protocol.Errorf(protocol.ReasonMalformed, format, arguments...)
}

// ComputeID derives a Raft ID from a name, so that a replica with an empty disk knows its own.
// The result avoids 0 and the highest values, which Raft reserves.
func ComputeID(name string) uint64 {
	digest := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(digest[:])>>2 + 1
}

// Record is the membership after one log entry. It is immutable. Its JSON encoding enters the state hash, so a field
// that rule version 1 lacks must be omitted while it is zero.
type Record struct {
	// ClusterID separates a restored cluster from survivors of the one that it replaces.
	ClusterID protocol.Hash `json:"id"`
	Members   []Member      `json:"members"`
	// SignerChanges is empty until the first change of the voters under rule version 2. See GetSignerChanges.
	SignerChanges []protocol.SignerChange `json:"signerChanges,omitempty"`
	// MinSignerVersion keeps a restored cluster from using a version again.
	MinSignerVersion protocol.Uint64 `json:"minSignerVersion,omitzero"`
	// IsUnsigned marks a group that issues no certificates, such as the rollup nodes. Its members have no Signer, and
	// a non-voting one can be promoted.
	IsUnsigned bool `json:"unsigned,omitzero"`

	// IDs[i] belongs to Members[i], and Signers[i] to VoterIDs[i].
	IDs      []uint64           `json:"-"`
	VoterIDs []uint64           `json:"-"`
	Signers  []protocol.Address `json:"-"`
}

// New returns the first record of a cluster.
func New(clusterID protocol.Hash, members []Member) (*Record, error) {
	return (&Record{ClusterID: clusterID}).replaceMembers(members)
}

// NewUnsigned is New for a group without signers.
func NewUnsigned(clusterID protocol.Hash, members []Member) (*Record, error) {
	return (&Record{ClusterID: clusterID, IsUnsigned: true}).replaceMembers(members)
}

// Decode reverses Record.Encode.
func Decode(encoded []byte) (*Record, error) {
	var decoded Record
	if err := json.Unmarshal(encoded, &decoded); err != nil {
		return nil, err
	}
	return decoded.replaceMembers(decoded.Members)
}

// Encode returns the stored form.
func (r *Record) Encode() ([]byte, error) { return json.Marshal(r) }

// replaceMembers returns a validated copy with other members and the same history.
func (r *Record) replaceMembers(members []Member) (*Record, error) {
	changed := &Record{ClusterID: r.ClusterID, SignerChanges: r.SignerChanges, MinSignerVersion: r.MinSignerVersion}
	changed.IsUnsigned = r.IsUnsigned
	nonVotingCount := 0
	for _, member := range members {
		if err := changed.appendMember(member); err != nil {
			return nil, err
		}
		if member.IsNonVoting {
			nonVotingCount++
		}
	}
	switch voterCount := len(members) - nonVotingCount; {
	case len(changed.VoterIDs) == 0:
		return nil, newMalformedError("the cluster would have no voter")
	case voterCount > maxVoterCount:
		return nil, newMalformedError("the cluster would have %d voters, limit %d", voterCount, maxVoterCount)
	case nonVotingCount > maxNonVotingCount:
		return nil, newMalformedError("the cluster would have %d non-voting replicas, limit %d",
			nonVotingCount, maxNonVotingCount)
	}
	return changed, nil
}

func (r *Record) appendMember(member Member) error {
	if err := member.validate(); err != nil {
		return err
	}
	if !r.IsUnsigned && member.Signer == (protocol.Address{}) {
		return newMalformedError("signer of %q must not be the zero address", member.Name)
	}
	id := ComputeID(member.Name)
	for index, other := range r.Members {
		if r.IDs[index] == id || (!r.IsUnsigned && (other.Signer == member.Signer || other.Address == member.Address)) {
			return newMalformedError("%q has the name, address or signer of member %q", member.Name, other.Name)
		}
	}
	r.Members = append(r.Members, member)
	r.IDs = append(r.IDs, id)
	if !member.IsLearner {
		r.VoterIDs = append(r.VoterIDs, id)
	}
	if !member.IsLearner && !r.IsUnsigned {
		r.Signers = append(r.Signers, member.Signer)
	}
	return nil
}

// FindMember returns nil if there is no such member.
func (r *Record) FindMember(id uint64) *Member {
	if index := slices.Index(r.IDs, id); index >= 0 {
		return &r.Members[index]
	}
	return nil
}

// IsVoter reports whether the member counts toward a majority.
func (r *Record) IsVoter(id uint64) bool { return slices.Contains(r.VoterIDs, id) }

// GetMajority returns the size of the smallest majority of the voters.
func (r *Record) GetMajority() int { return protocol.Majority(len(r.VoterIDs)) }

// GetConfState returns Raft's form of the membership.
func (r *Record) GetConfState() *raftpb.ConfState {
	learnerIDs := slices.DeleteFunc(slices.Clone(r.IDs), r.IsVoter)
	return &raftpb.ConfState{Voters: slices.Clone(r.VoterIDs), Learners: learnerIDs}
}
