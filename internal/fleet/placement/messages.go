package placement

import (
	"reflect"
	"time"
)

// The limits of an announcement.
const (
	MaxEpochCount   = 512
	MaxRequestCount = 64
	// maxInventorySize counts the bounds of all ranges, and the ledgers.
	maxInventorySize = 8192
)

// HeartbeatInterval is the longest time between two directives to a member, and between two announcements to the
// placer whose transfer it is running.
const HeartbeatInterval = time.Second

// Announcement is the complete state of a member.
type Announcement struct {
	// SlotCount is the member's weight.
	SlotCount int
	// EpochCount is the number of unresolved epochs that the member may hold without a request.
	EpochCount int
	// Port is where the member serves its peers, or 0.
	Port int
	// HasStore means that the member writes what it gets from rollup nodes to the object store, and reads from there.
	HasStore bool
	// HasLocalNode means that a rollup node runs on the member's host. It gets every stripe from there.
	HasLocalNode bool
	// IsBusy means that tasks have recently occupied most of the slots, which a transfer would slow down.
	IsBusy bool
	// IsExecutor is not sent, because the recipient knows it from the certificate. An executor reads from no worker,
	// which would choose the port that it dials and the speed at which its cache fills.
	IsExecutor bool
	// IsFollowing means that the member obeys the recipient.
	IsFollowing bool
	Inventory   Inventory
	// Requests are the segments that tasks need now, the oldest request first.
	Requests []Segment
	// FinishedID is the ID of the recipient's last transfer that has ended, with Outcome.
	FinishedID uint64
	Outcome    Outcome
}

// IsEqual reports whether two announcements have the same content.
func (a Announcement) IsEqual(other Announcement) bool { return reflect.DeepEqual(a, other) }

// Outcome is the result of a transfer.
type Outcome uint8

// The outcomes.
const (
	OutcomeSuccess Outcome = iota
	// OutcomeSourceFailed means that the source was unreachable or too slow, or sent wrong data.
	OutcomeSourceFailed
	// OutcomeNoManifest means that the rollup nodes did not describe the object, so the source was not asked.
	OutcomeNoManifest
	// OutcomeFull means that the member has no space for the object, even without its later epochs.
	OutcomeFull
)

// Directive is all that a placer has to tell a member. Each replaces the last.
type Directive struct {
	// Rank selects the placer that members obey, which is the one with the lowest.
	Rank   uint64
	Window Window
	// IsUrgent means that the member's first stripe of the next epoch to resolve is incomplete, or not yet assigned.
	IsUrgent bool
	// Transfer is the one that the member should be running. Its ID is 0 if there is none.
	Transfer Transfer
}

// Source is a kind of sender.
type Source uint8

// The sources.
const (
	SourceRollup Source = iota
	SourcePeer
	SourceStore
)

// String returns the label that metrics use.
func (s Source) String() string { return [...]string{"rollup", "peer", "store"}[s] }

// Transfer is the order to copy an object.
type Transfer struct {
	ID uint64
	Object
	// BlockCount is the number of the segment's first blocks that the member will have. It is 0 for a ledger.
	BlockCount int
	Source     Source
	// NodeIndex selects the rollup node that is asked first, among the sorted URLs.
	NodeIndex int
	// PeerAddress is the host and port of a SourcePeer.
	PeerAddress string
}
