package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/tournament"
)

// DecodeCommands returns the arbiter time and the commands of a log entry. Both are zero for Raft's own entries.
func DecodeCommands(e *raftpb.Entry) (nowMs uint64, commands []tournament.Command, err error) {
	if !hasCommands(e) {
		return 0, nil, nil
	}
	decoded, err := decodeEntry(e.GetData())
	return decoded.nowMs, decoded.commands, err
}

// DecodeMembers returns the members of a snapshot's cluster record after the given configuration change entries.
func DecodeMembers(record []byte, changes []*raftpb.Entry) ([]Member, error) {
	members, err := decodeCluster(record)
	if err != nil {
		return nil, err
	}
	for _, e := range changes {
		confChange, change, err := decodeMemberChange(e.GetData())
		if err != nil {
			return nil, err
		}
		if changed, refusal := members.applyChange(confChange.GetType(), change.Member); refusal == nil {
			members = changed
		}
	}
	return members.Members, nil
}
