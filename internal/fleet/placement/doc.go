// Package placement decides which cache holds which segments, and from where it copies them. A Placer is a state
// machine without I/O or a clock. Its members are the caches of workers and executors, and it trusts none of them.
//
// An epoch has a fixed set of stripes. A stripe is the ledger before its first segment and the blocks of its segments,
// from which a member derives the other ledgers. So the rollup nodes send the same bytes for a fleet of any size.
//
// A member runs one transfer at a time. The placer orders an object from a rollup node only if no usable member has it
// or is receiving it. Members announce their complete state to every placer and obey one, so another can take over
// at any time. A wrong order costs only time: a member checks each object against the rollup nodes' manifest.
package placement
