package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/storage"
	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

// Machine is the deterministic state machine of one incarnation. It writes to the storage.State that it was opened on.
// The applier calls every method but PreviewEntries under the store's lock.
type Machine interface {
	// ApplyEntry applies the data of a normal entry: an EntryHeader, a count and that many commands. The result goes to
	// Command.Complete on the member that proposed the entry. An error ends the incarnation.
	ApplyEntry(data []byte) (result any, err error)
	// ApplyMemberChange may refuse a committed change from before to after, which then has no effect.
	ApplyMemberChange(before, after *membership.Record, change membership.Change) (refusal error)
	// SummarizeState describes the current state.
	SummarizeState() Summary
	// PreviewEntries runs on the Raft loop, and sees each new entry before it is on disk. Some never commit. It
	// reports whether ScopePartial of applied stays current, whichever of the entries that it has seen are applied.
	PreviewEntries(entries []*raftpb.Entry, applied *AppliedState) (isUnchanged bool)
}

// Summary is an immutable description of a machine's state.
type Summary struct {
	// RuleVersion is the version that a member's release must support.
	RuleVersion protocol.Uint64
	// Time is the latest log time in an applied entry.
	Time time.Duration
	// AvailableTimeCredit is the most log time that a new leader adds for the change of leader. The machine lowers it
	// when it applies an entry for which EntryHeader.IsTimeCredit holds.
	AvailableTimeCredit time.Duration
	// GetTimeEntryDue returns the log time by which the machine needs another entry, given the time in the last
	// appended one. It is nil while the machine needs none.
	GetTimeEntryDue func(stamped time.Duration) time.Duration
	// Details is published with the state, and the host does not read it.
	Details any
}

// AppliedState is an immutable description of the state after one log entry.
type AppliedState struct {
	storage.Position
	Summary
	Members *membership.Record
}

// Command is one element of a log entry.
type Command interface {
	// GetSize returns the number of bytes that Encode writes.
	GetSize() int
	Encode(encoder *codec.Codec)
	// Complete runs once, and must not block. It gets the result of Machine.ApplyEntry and the command's index in the
	// entry, or a retryable error.
	Complete(result any, index int, err error)
}
