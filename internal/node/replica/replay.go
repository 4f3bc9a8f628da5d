package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus"
	"arbiter/internal/tournament"
)

// DecodeCommands returns the arbiter time and the commands of a log entry. Both are zero for Raft's own entries.
func DecodeCommands(e *raftpb.Entry) (nowMs uint64, commands []tournament.Command, err error) {
	if !consensus.HasCommands(e) {
		return 0, nil, nil
	}
	decoded, err := decodeEntry(e.GetData())
	return decoded.NowMs, decoded.commands, err
}
