package tournament

import (
	"iter"

	"arbiter/protocol"
)

// Reader is an ordered key-value map. A read that fails does not return: the owner of the store unwinds the call
// and discards the machine.
type Reader interface {
	// Get returns the value of key, or nil if there is none. The caller may retain the value but not modify it.
	Get(key []byte) []byte
	// Scan yields the pairs with lower <= key < upper in key order. A nil upper is unbounded.
	// The yielded slices are valid until the next iteration.
	Scan(lower, upper []byte) iter.Seq2[[]byte, []byte]
}

// Store holds the whole replicated state. Reads observe earlier writes, and writes copy their arguments.
// The writes of one log entry are saved atomically.
type Store interface {
	Reader
	Set(key, value []byte)
	// SetBody is Set for the Encoded field of a command that is being applied. A store may keep a reference
	// into the replicated log instead of a second copy.
	SetBody(key, encoded []byte)
	Delete(key []byte)
}

// Command is a submission whose shape, sender signature and receipt signatures have been verified.
type Command struct {
	protocol.Identified
	// Encoded is the result of Submission.AppendBinary.
	Encoded []byte
}

// NewInternalCommand returns the log command for an internal change.
func NewInternalCommand(domain *protocol.Domain, internal protocol.Internal) Command {
	submission := &protocol.Submission{Internal: &internal}
	encoded, _ := submission.AppendBinary(nil) // fails only without a body
	return Command{Identified: domain.ComputeHashes(submission), Encoded: encoded}
}

// Outcome is the result of a command, or its rejection.
type Outcome struct {
	Result protocol.Result
	Err    error
	// IsRetry is set if the command had already taken effect. Result is then the first result.
	IsRetry bool
}
