// Package tournament is the replicated state machine: the tree of pending claims, the accounts and the ledger,
// the governed parameters and the bridge's record.
// It has no I/O, clock or goroutine of its own, and its sequence of writes depends only on the log.
//
// The Store holds all state. A Machine caches the unresolved part in memory, without checkpoints. A claim that
// ends is appended to a garbage queue in the same log entry, and later entries delete its keys in bounded steps.
//
// The state hash chains the writes in order, so the writes of a released rule version never change.
package tournament
