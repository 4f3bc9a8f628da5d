// Package plan decides which tasks a fleet runs. It is deterministic, and has neither a clock nor I/O: the caller
// reports jobs, traces and the workers' reports, calls Plan, and performs the returned actions.
//
// # Order
//
// There is one queue, in the order of fleet.Rank. The jobs of one class and epoch form a group, and a group gets a
// slot only if no earlier group can use it.
//
// # Size of a leaf
//
// The horizon is the time at which the leaves would end if their work could be spread evenly over all slots. A new
// leaf is as long as the horizon. So one job is split over the whole fleet, while a saturated fleet splits only its
// last jobs. The first group has a horizon of its own, and a later one has that of its whole class. Before the seal, a
// leaf may also take half of the expected time until the seal, so the leaves shrink toward the epoch's last block.
//
// A leaf for a slow worker is shorter in proportion to its measured speed, and all leaves are while workers keep
// vanishing. A keyless worker that can run any segment gets at most about half of a proof at once. A few slots of a
// large fleet stay free for required jobs.
//
// # Data
//
// A pass or a leaf goes only to a worker that holds its segment, so waiting for data occupies no slot. A worker with
// idle slots is told to fetch a segment that lacks slots.
//
// # Cost
//
// Each cut between two leaves costs a join, and a cancelled task loses its CPU time. A proof may spend
// overheadPercent of its cost on both together. Within that budget a more urgent group takes a running task's slot, and
// a long leaf is cancelled and split when slots have become idle. Four cases are outside the budget: a fault, the loss
// of a guest's task, the one slot that a job without any takes from a less urgent class or, if it is required, from
// another planner, and the slots that the executors take for a proof without the keyless workers. No finished task is
// discarded.
//
// # Faults
//
// A task that makes no progress, or that a copy would overtake by far, is stalled. It keeps running, but its blocks are
// assigned again, to other workers. A worker whose result contradicts the trace, or whose task fails, gets no more
// tasks of that job, and none at all for a time. If that happens to every worker, the trace is the suspect: the
// executor computes it itself, and the workers get one more attempt.
//
// Keyless workers can return under new IDs, so a job counts their failed attempts instead. It then uses only those that
// have delivered a correct leaf, and then none. The bound of one proof's time for each bond depends on neither: the
// executors prove the oldest epoch's first job without the workers, and a further one whenever the finished jobs have
// saved no time. That account continues across planners, because the workers can make the provers change theirs.
// No part of a worker discards an executor's running task that it does not contain.
//
// Whatever an executor or another planner does, a job relies on it only for the time after which an unsplit proof would
// be overdue. So a stolen executor delays a job by at most twice that time. Once other planners have kept the local
// slots for that time, optional jobs take them back too.
package plan
