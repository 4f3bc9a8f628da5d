package consensus

import (
	"errors"

	"arbiter/protocol"
)

// The reasons for which a replica refuses clients.
var (
	ErrIncarnationEnded = newRecoveringError("the replica is reopening its data directory")
	errCatchingUp       = newRecoveringError("the replica has not caught up with a majority")
	ErrDiskFull         = newRecoveringError("the replica's disk is full")
	errDiskStalled      = newRecoveringError("a write to the replica's disk has taken over " + StallTimeout.String())
	ErrHashMismatch     = newRecoveringError(
		"the replica's state hash differs from a peer's, and no majority confirms it")
	errRemoved  = protocol.Errorf(protocol.ReasonNoQuorum, "the replica has been removed from the cluster")
	ErrNoQuorum = protocol.Errorf(protocol.ReasonNoQuorum,
		"the replica cannot reach a leader that has a majority")
)

// The reasons for which an incarnation ends, apart from those of the store.
var (
	errRolledBack = errors.New("the data directory was rolled back")
	errDiverged   = errors.New("the state differs from that of a majority")
	// ErrMisconfigured ends the process, because no retry can succeed.
	ErrMisconfigured = errors.New("invalid configuration")
)

func newRecoveringError(message string) error {
	return &protocol.Error{Reason: protocol.ReasonRecovering, Message: message}
}
