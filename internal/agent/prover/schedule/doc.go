// Package schedule decides what a prover reads, compares, computes and submits. It is deterministic and has no clock:
// the caller reports observations and completed work, calls Plan, and performs the returned actions.
//
// The schedule knows only the children of correct claims. An attacker is an identity that backs a wrong one. It is
// covered once a running job or a receipt exists for the first wrong segment of one of its claims. There is one rule:
// whenever there is room, start a job for the lowest epoch that has an uncovered attacker. Validity jobs exist only
// with Options.ProvesEveryEpoch, or while no vanguard endorses the correct claim.
//
// Room is a free slot if each executor computes whole jobs, and a fault job then runs to its end. Otherwise it is a
// position in the queue of a planner (package fleet/plan), which splits the jobs and serves the earliest due epoch
// first. The schedule then also withdraws a fault job whose attackers other jobs cover, and starts few jobs while a
// flood of claims is arriving before its deadline. Of the provers that share a planner, all but one prefer the segments
// that this leader has chosen. They wait followDelayMs for its choice, which counts toward P below.
//
// The bounds below are those of one prover. They assume that it backs the correct chain, that no job fails, and that no
// other prover gives its slots different jobs. N counts the attackers, S the segments and C the slots. W is the window,
// and P the time from a wrong proposal to the commit of its proof, given a free slot.
//
// # At most N fault jobs
//
// Charge each job to one attacker that it newly covers. That attacker's claim has a correct parent, which the prover
// backs, so the claim cannot be orphaned. Conviction eliminates all its backers, cancellation requires that they are
// eliminated, and the epoch resolves only after one of the two. Until the epoch resolves, the job runs, its receipt
// is kept, or it is withdrawn while another job or receipt covers the attacker. So the attacker stays covered until it
// is eliminated, and is never charged again. A planner spends at most 1.35 P of CPU time on a job, however often it
// plans again, so that also bounds what one bond costs.
//
// The argument uses no timing, no rule version and no complete knowledge of the claims. It requires only that each
// attacker in the schedule is a bonded identity that the arbiter has reported. The one exception is a wrong claim
// that is proven, which outlives its backers and counts as an attacker itself. It takes a stolen executor key.
//
// # Resolution within W + N x P
//
// An epoch that is unresolved after its deadline has an attacker in it or in an earlier epoch. That attacker is
// covered, and its job or proof is in progress; or it is uncovered, and then every slot holds a job against another
// attacker, because optional validity jobs are preempted. So each moment of delay lies within one of at most N periods
// of length P. This too holds under every rule version, and without vanguards.
//
// With a planner, the queue holds a job against an attacker throughout that delay, and the slots serve those jobs
// before any optional one. A single slot splits nothing, so a job takes P. Several slots make a cut only if it saves
// more time than its join takes, so they finish the same jobs no later.
//
// # The oldest epoch, under rule version 3
//
// From the deadline of an endorsed correct claim, only vanguards can back a wrong one. If they are honest, the epoch's
// attackers are then fixed, and need J <= min(N, S) jobs, which take precedence over all others. Jobs of later epochs
// hold a slot for at most one P more. So the delay is at most ceil(J / C) x P, plus P if a later epoch is disputed.
// The limit on jobs during a flood ends at the deadline, and a job that covers one of the epoch's attackers is promoted
// to that epoch, so both terms also hold with a planner. Its delay is nearer to J x P / C.
//
// Without that cutoff, attackers can enter one at a time, and each of the J jobs can cost a P of its own.
package schedule
