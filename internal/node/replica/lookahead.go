package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/tournament"
	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

// lookahead summarizes the committed entries that have been passed to the applier. During a flood the applier is
// tens of milliseconds behind, but proposals resolve no epoch, so readers of the latest root need not wait for them.
type lookahead struct {
	index, nowMs, lastProofIndex uint64
}

func (a *lookahead) addEntries(entries []*raftpb.Entry) {
	for _, committed := range entries {
		if a.index = committed.GetIndex(); !hasCommands(committed) {
			continue
		}
		var header entry
		header.visitFields(new(codec.NewDecoder(committed.GetData())))
		a.nowMs = max(a.nowMs, header.nowMs)
		if slices.ContainsFunc(header.commands, func(command tournament.Command) bool { return protocol.IsEncodedProof(command.Encoded) }) {
			a.lastProofIndex = a.index
		}
	}
}

// canResolve reports whether an entry after the applied state, up to a.index, may resolve an epoch.
func (a *lookahead) canResolve(applied *appliedState) bool {
	return a.lastProofIndex > applied.Index || a.nowMs >= applied.earliestResolutionMs
}
