package tournament

import "iter"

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
	// GetAll returns the result of Get for each key. A store may read them in parallel.
	GetAll(keys [][]byte) [][]byte
	Set(key, value []byte)
	// SetBodyAt is Set for the Encoded field and the Offset of a command that is being applied. A store may keep a
	// reference into the replicated log instead of a second copy.
	SetBodyAt(key, encoded []byte, offset int)
	Delete(key []byte)
	// Reserve announces writes of about byteCount bytes, so that a store can allocate their memory at once.
	Reserve(byteCount int)
}
