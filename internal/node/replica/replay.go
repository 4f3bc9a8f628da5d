package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// DecodeCommands returns the arbiter time and the commands of a log entry. Both are zero for Raft's own entries.
func DecodeCommands(e *raftpb.Entry) (nowMs uint64, commands []tournament.Command, err error) {
	if !consensus.HasCommands(e) {
		return 0, nil, nil
	}
	decoded, err := decodeEntry(e.GetData())
	return decoded.NowMs, decoded.commands, err
}

// DecodeMembers returns the members of a snapshot's cluster record after the given configuration change entries.
func DecodeMembers(record []byte, changes []*raftpb.Entry) ([]Member, error) {
	members, err := consensus.ReplayMemberChanges(record, changes)
	if err != nil {
		return nil, err
	}
	return members.Members, nil
}

// DecodeSignerChanges is DecodeMembers for the history of the signers.
func DecodeSignerChanges(record []byte, changes []*raftpb.Entry) ([]protocol.SignerChange, error) {
	members, err := consensus.ReplayMemberChanges(record, changes)
	if err != nil {
		return nil, err
	}
	return members.GetSignerChanges(), nil
}
