package membership

import (
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/protocol"
)

var errStaleSigners = protocol.Errorf(protocol.ReasonNoQuorum, "the voters have changed since they signed this change")

// Change adds a learner, promotes one or removes a member. Only an addition reads more than Member.Name.
type Change struct {
	Kind   raftpb.ConfChangeType `json:"-"`
	Member Member                `json:"member"`
	// Signers is the outgoing majority's certificate for a change of the voters. It is part of the log entry, so no
	// change takes effect without it. It is nil under rule version 1.
	Signers *protocol.SignerChange `json:"signers,omitempty"`
	// Certificate is the serial number of a TLS certificate that the same log entry revokes, from rule version 3.
	Certificate protocol.Hash `json:"certificate,omitzero"`
}

// absenceText is part of the operators' protocol: a reason and a message are all that an error keeps there.
const absenceText = "the cluster has no member"

// IsAbsenceError reports whether a replica has refused a change because it has no member of that name.
func IsAbsenceError(err error) bool {
	return protocol.GetReason(err) == protocol.ReasonMalformed && strings.Contains(err.Error(), absenceText)
}

// Preview returns the members after a change, and leaves the history of the signers as it is.
func (r *Record) Preview(change Change) (*Record, error) {
	members := slices.Clone(r.Members)
	index := slices.Index(r.IDs, ComputeID(change.Member.Name))
	switch {
	case change.Kind == raftpb.ConfChangeAddLearnerNode:
		change.Member.IsLearner = true
		members = append(members, change.Member)
	case index < 0:
		return nil, newMalformedError("%s %q", absenceText, change.Member.Name)
	case change.Kind == raftpb.ConfChangeRemoveNode:
		members = slices.Delete(members, index, index+1)
	case members[index].IsNonVoting && !r.IsUnsigned:
		return nil, newMalformedError("member %q is non-voting", change.Member.Name)
	default:
		members[index].IsLearner = false
		members[index].IsNonVoting = false
	}
	return r.replaceMembers(members)
}

// CanChangeSignersTo reports whether promoting one learner or removing one voter yields signers.
func (r *Record) CanChangeSignersTo(signers []protocol.Address) bool {
	return slices.ContainsFunc(r.Members, func(member Member) bool {
		change := Change{Kind: raftpb.ConfChangeRemoveNode, Member: member}
		if member.IsLearner {
			change.Kind = raftpb.ConfChangeAddNode
		}
		changed, err := r.Preview(change)
		return err == nil && slices.Equal(changed.Signers, signers)
	})
}

// Apply returns the record after a committed change, or the reason why the change has no effect.
func (r *Record) Apply(change Change) (*Record, error) {
	changed, err := r.Preview(change)
	if err != nil {
		return nil, err
	}
	if slices.Equal(changed.Signers, r.Signers) || (change.Signers == nil && len(r.SignerChanges) == 0) {
		return changed, nil
	}
	signed := change.Signers
	if signed == nil || signed.Version < r.GetNextSignerVersion() || !slices.Equal(signed.Signers, changed.Signers) {
		return nil, errStaleSigners
	}
	changed.SignerChanges = append(slices.Clone(r.GetSignerChanges()), *signed)
	return changed, nil
}

// CheckCertified returns an error if changed, the result of change, has signers that no majority of r has signed.
func (r *Record) CheckCertified(domain *protocol.Domain, change Change, changed *Record) error {
	if slices.Equal(changed.Signers, r.Signers) {
		return nil
	}
	if change.Signers == nil || !domain.IsSignerChangeCertified(*change.Signers, r.Signers) {
		return protocol.Errorf(protocol.ReasonUnauthorized, "no majority of the voters has signed the new signers")
	}
	return nil
}

// GetSignerChanges returns each set of signers, oldest first. The last is the current one. The result is read-only.
func (r *Record) GetSignerChanges() []protocol.SignerChange {
	if len(r.SignerChanges) == 0 {
		return []protocol.SignerChange{{Signers: r.Signers}}
	}
	return r.SignerChanges
}

// GetNextSignerVersion returns the lowest version that the next change of the voters can have.
func (r *Record) GetNextSignerVersion() protocol.Uint64 {
	history := r.GetSignerChanges()
	return max(history[len(history)-1].Version+1, r.MinSignerVersion)
}

// InheritSigners returns the first record of a restored cluster with its predecessor's history. If the voters
// differ, the last entry has no signatures. Later versions are at least minVersion.
func (r *Record) InheritSigners(history []protocol.SignerChange, minVersion protocol.Uint64) *Record {
	restored := *r
	restored.SignerChanges = slices.Clone(history)
	restored.MinSignerVersion = minVersion
	previous := history[len(history)-1].Signers
	if len(previous) != len(r.Signers) || countCommon(previous, r.Signers) != len(previous) {
		unsigned := protocol.SignerChange{Version: restored.GetNextSignerVersion(), Signers: r.Signers}
		restored.SignerChanges = append(restored.SignerChanges, unsigned)
	}
	return &restored
}

// SatisfiesPins reports whether every majority of signers includes a majority of pinned.
func SatisfiesPins(signers, pinned []protocol.Address) bool {
	unpinnedCount := len(signers) - countCommon(pinned, signers)
	return protocol.Majority(len(signers))-unpinnedCount >= protocol.Majority(len(pinned))
}

func countCommon(first, second []protocol.Address) (count int) {
	for _, address := range first {
		if slices.Contains(second, address) {
			count++
		}
	}
	return count
}
