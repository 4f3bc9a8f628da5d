// Package fleet holds the vocabulary of split proofs.
//
// The proof of a segment is a graph of tasks. One serial pass executes the blocks. Behind it, leaves prove ranges of
// blocks, joins combine the proofs of adjacent ranges, and a wrap finishes the proof of the whole segment.
//
//	execute ─┬─ leaf ─┐
//	         ├─ leaf ─┴─ join ─┐
//	         └─ leaf ──────────┴─ join ── wrap
//
// A worker (package worker) runs tasks in its slots. Every executor has a worker, and a planner (package plan) that
// turns the executor's jobs into tasks. The provers send all jobs to one executor, so normally one planner is active.
//
// Workers are the source of truth: each one reports its running tasks and its results to every planner. So any
// executor can continue a job where another has stopped, and no election or replicated queue exists.
//
// Nothing that a worker reports is trusted. A planner accepts a result only if it agrees with the job's Trace, and an
// executor signs only once it has confirmed that trace without other processes' slots.
package fleet
