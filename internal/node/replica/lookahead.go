package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

// lookahead summarizes the committed entries that have been passed to the applier. During a flood the applier is
// tens of milliseconds behind, but a proposal resolves no epoch before a deadline, so readers of the latest root need
// not wait for it until then. The Raft loop owns it.
type lookahead struct {
	index uint64
	nowMs uint64
	// resolvingIndex is the last entry with a command that can resolve an epoch at any time.
	resolvingIndex uint64
}

func (a *lookahead) addEntries(entries []*raftpb.Entry) {
	for _, committed := range entries {
		a.index = committed.GetIndex()
		if !hasCommands(committed) {
			continue
		}
		var header entry
		header.visitFields(new(codec.NewDecoder(committed.GetData())))
		a.nowMs = max(a.nowMs, header.nowMs)
		for index := range header.commands {
			if protocol.CanResolveAtAnyTime(header.commands[index].Encoded) {
				a.resolvingIndex = a.index
			}
		}
	}
}

// canResolve reports whether an entry after the applied state, up to a.index, may resolve an epoch.
func (a *lookahead) canResolve(applied *appliedState) bool {
	return a.resolvingIndex > applied.Index || a.nowMs >= applied.earliestResolutionMs
}
