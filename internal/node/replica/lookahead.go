package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus"
	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

// lookahead summarizes the entries that Raft has appended, replaced ones included. During a flood the applier is
// tens of milliseconds behind, but a proposal resolves no epoch before a deadline, so readers of the latest root need
// not wait for it until then. The Raft loop owns it.
type lookahead struct {
	nowMs uint64
	// resolvingIndex is the last entry with a command that can resolve an epoch at any time.
	resolvingIndex uint64
}

// PreviewEntries reports whether no entry after the applied state can resolve an epoch.
func (a *lookahead) PreviewEntries(entries []*raftpb.Entry, applied *consensus.AppliedState) bool {
	for _, appended := range entries {
		if !consensus.HasCommands(appended) {
			continue
		}
		var header entry
		header.visitFields(new(codec.NewDecoder(appended.GetData())))
		a.nowMs = max(a.nowMs, header.NowMs)
		for index := range header.commands {
			if protocol.CanResolveAtAnyTime(header.commands[index].Encoded) {
				a.resolvingIndex = max(a.resolvingIndex, appended.GetIndex())
			}
		}
	}
	return a.resolvingIndex <= applied.Index && a.nowMs < getTournament(applied).earliestResolutionMs
}
