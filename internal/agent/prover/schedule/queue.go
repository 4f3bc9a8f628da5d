package schedule

import (
	"cmp"
	"slices"

	"arbiter/protocol"
)

const (
	// floodPauseMs is the arbiter time without a new target after which a flood of claims counts as ended.
	floodPauseMs = 300
	// slotsPerFloodJob is about how many slots one split proof keeps busy from its start to its end.
	slotsPerFloodJob = 12
	// followDelayMs is the arbiter time that the leader has to choose a job. It is what a hung leader costs.
	followDelayMs = 300
)

// planQueuedJobs is planJobs for an executor that has a queue. That executor assigns the slots, so a job never has to
// be cancelled for another one. The schedule only keeps the queue free of jobs that no epoch needs.
func (s *Schedule) planQueuedJobs() {
	s.cancelRedundantJobs()
	for _, job := range s.runningJobs {
		if urgency := job.getUrgency(); urgency != job.reported && !urgency.IsOptional {
			job.reported = urgency
			s.actions.Promotions = append(s.actions.Promotions, Promotion{Job: job, Urgency: urgency})
		}
	}
	for d := s.findUncoveredDispute(); d != nil; d = s.findUncoveredDispute() {
		g := s.chooseQueuedSegment(d)
		if g == nil {
			break
		}
		s.startJob(g, JobFault)
	}
	for d := s.findUnprovenDispute(); d != nil; d = s.findUnprovenDispute() {
		aheadCount := len(s.runningJobs)
		if d.isFallback {
			aheadCount = s.countRequiredJobs(d)
		}
		if aheadCount >= s.capacity.QueueLength {
			return
		}
		s.startJob(d.getSegment(d.nextSegment), JobValidity)
	}
}

// LeaderJobs holds the epoch and segment of each required job of another prover that uses the same planner. It is nil
// for the prover that the others follow.
type LeaderJobs map[[2]protocol.Uint64]bool

func (l LeaderJobs) hasJob(g *segment) bool {
	return l[[2]protocol.Uint64{g.dispute.claim.Epoch, g.index}]
}

// SetLeaderJobs reports a change of the leader or of its jobs.
func (s *Schedule) SetLeaderJobs(jobs LeaderJobs) { s.leaderJobs = jobs }

// chooseQueuedSegment returns the segment of the next fault job of d, or nil if that has to wait.
//
// Provers see a flood in different batches, and would each choose other segments. So all but one take the leader's, and
// choose themselves only if it leaves an attacker uncovered for followDelayMs. Each job still covers a new attacker.
func (s *Schedule) chooseQueuedSegment(d *dispute) *segment {
	if g := s.chooseFaultSegment(d, s.leaderJobs.hasJob); g != nil {
		return g
	}
	if s.countRequiredJobs(d) >= s.getFaultJobLimit(d) {
		d.fullMs = s.nowMs
		return nil
	}
	return s.chooseFaultSegment(d, func(g *segment) bool {
		return s.leaderJobs == nil || s.nowMs >= max(g.uncoveredMs, d.fullMs)+followDelayMs
	})
}

// countRequiredJobs returns the number of jobs that the executor serves before a new required job of d.
func (s *Schedule) countRequiredJobs(d *dispute) (count int) {
	for _, job := range s.runningJobs {
		if job.dueEpoch <= d.claim.Epoch && !job.reported.IsOptional {
			count++
		}
	}
	return count
}

// getFaultJobLimit allows only as many jobs as keep the slots busy while wrong claims keep arriving before the
// deadline. Later claims often let those jobs cover the other attackers too. An attacker that prolongs this gains
// nothing that it would not get by entering at the deadline.
func (s *Schedule) getFaultJobLimit(d *dispute) int {
	if s.nowMs < min(d.lastTargetMs+floodPauseMs, d.record.DeadlineMs) {
		return (s.capacity.SlotCount + slotsPerFloodJob - 1) / slotsPerFloodJob
	}
	return s.capacity.QueueLength
}

// cancelRedundantJobs cancels, from the newest, each fault job whose attackers are all eliminated, or covered by
// another job that is due no later. So every attacker stays covered, and no epoch waits for a later one.
// A job has no target between a reload and the scan that follows it, and then continues. So does the last job, because
// it delays nothing and its receipt may serve against the next attacker, and so does one that the leader has too.
func (s *Schedule) cancelRedundantJobs() {
	for _, job := range slices.Backward(slices.Clone(s.runningJobs)) {
		g := job.segment
		isNeeded := func(t target) bool { return !t.attacker.isEliminated && !t.attacker.hasOtherCover(job) }
		if len(s.runningJobs) > 1 && job.Kind == JobFault && !s.needsValidity(g.dispute) && !s.leaderJobs.hasJob(g) &&
			len(g.targets) > 0 && !slices.ContainsFunc(g.targets, isNeeded) {
			s.cancelJob(job)
		}
	}
}

// hasOtherCover reports whether the attacker has a receipt against it, or another job that is due no later than job.
func (a *attacker) hasOtherCover(job *Job) bool {
	if a.hasReceipt || a.coverCount < 2 {
		return a.hasReceipt
	}
	for g := range a.segments {
		if g.job != nil && g.job != job && g.job.dueEpoch <= job.dueEpoch {
			return true
		}
	}
	return false
}

// advanceCover makes one of an attacker's jobs due with the earliest epoch that the attacker blocks. It follows each
// change of its claims or jobs.
func (s *Schedule) advanceCover(a *attacker) {
	if a.coverCount == 0 || a.hasReceipt {
		return
	}
	var first *Job
	for g := range a.segments {
		if job := g.job; job != nil && (first == nil ||
			cmp.Or(cmp.Compare(job.dueEpoch, first.dueEpoch), cmp.Compare(job.number, first.number)) < 0) {
			first = job
		}
	}
	if first == nil {
		return
	}
	for g := range a.segments {
		first.dueEpoch = min(first.dueEpoch, g.dispute.claim.Epoch)
	}
}
