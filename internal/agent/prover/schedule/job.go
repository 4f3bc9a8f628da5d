package schedule

import (
	"cmp"
	"slices"

	"arbiter/protocol"
)

// JobKind is the reason for which a job was started. Its receipt serves either kind of proof.
type JobKind string

// The job kinds.
const (
	JobFault    JobKind = "fault"
	JobValidity JobKind = "validity"
)

// Job is the computation of one receipt.
type Job struct {
	Kind                          JobKind
	Epoch, Segment                protocol.Uint64
	InputsRoot, PreRoot, PostRoot protocol.Hash

	// Urgency is the job's first one. Actions.Promotions has each later one.
	Urgency Urgency

	segment *segment
	// number counts the schedule's jobs in order of start.
	number uint64
	// dueEpoch is the earliest epoch that waits for the job, and reported the caller's last knowledge of its urgency.
	dueEpoch protocol.Uint64
	reported Urgency
}

// Urgency is the position of a job in an executor's queue.
type Urgency struct {
	// IsOptional is set if the epoch resolves without the job, although later.
	IsOptional bool
	// DueEpoch precedes the job's own epoch if one of its attackers also blocks that earlier epoch.
	DueEpoch protocol.Uint64
}

// Promotion makes a running job more urgent.
type Promotion struct {
	Job     *Job
	Urgency Urgency
}

func (j *Job) getUrgency() Urgency {
	isRequired := j.Kind == JobFault || len(j.segment.targets) > 0 || j.segment.dispute.isFallback
	return Urgency{IsOptional: !isRequired, DueEpoch: j.dueEpoch}
}

// IsProvenBy reports whether a receipt states the job's transition.
func (j *Job) IsProvenBy(receipt *protocol.Receipt) bool {
	return receipt.Epoch == j.Epoch && receipt.Segment == j.Segment &&
		receipt.InputsRoot == j.InputsRoot && receipt.PreRoot == j.PreRoot && receipt.PostRoot == j.PostRoot
}

func (s *Schedule) describeJob(g *segment) *Job {
	claim := g.dispute.claim
	return &Job{
		Epoch: claim.Epoch, Segment: g.index, segment: g,
		InputsRoot: claim.InputsRoot, PreRoot: claim.GetPreRoot(g.index), PostRoot: claim.Checkpoints[g.index],
	}
}

func (s *Schedule) startJob(g *segment, kind JobKind) {
	g.job = s.describeJob(g)
	s.jobNumber++
	g.job.Kind, g.job.number = kind, s.jobNumber
	g.job.dueEpoch = g.job.Epoch
	s.runningJobs = append(s.runningJobs, g.job)
	s.actions.StartedJobs = append(s.actions.StartedJobs, g.job)
	for _, t := range g.targets {
		s.changeCoverage(t.attacker, 1)
		s.advanceCover(t.attacker)
	}
	g.job.Urgency = g.job.getUrgency()
	g.job.reported = g.job.Urgency
}

// adoptJob moves a running job to the reloaded dispute of its epoch, or cancels it if the chain no longer needs it.
func (s *Schedule) adoptJob(job *Job) {
	d := s.findDispute(job.Epoch)
	previous := job.segment.dispute.claim
	if d == nil || d.claim.ID != previous.ID || d.claim.InputsRoot != previous.InputsRoot {
		s.cancelJob(job)
		return
	}
	job.segment = d.getSegment(job.Segment)
	job.segment.job = job
}

func (s *Schedule) cancelJob(job *Job) {
	s.FinishJob(job, nil)
	// The caller never learns of a job that starts and ends within one Plan.
	if index := slices.Index(s.actions.StartedJobs, job); index >= 0 {
		s.actions.StartedJobs = slices.Delete(s.actions.StartedJobs, index, index+1)
		return
	}
	s.actions.CancelledJobs = append(s.actions.CancelledJobs, job)
}

// FinishJob reports a job's verified receipt, or nil after a failure, which makes the segment eligible again.
// The report of a cancelled job only withdraws a cancellation that Plan has not returned yet.
func (s *Schedule) FinishJob(job *Job, receipt *protocol.Receipt) {
	g := job.segment
	isSameJob := func(other *Job) bool { return other == job }
	if g.job != job {
		s.actions.CancelledJobs = slices.DeleteFunc(s.actions.CancelledJobs, isSameJob)
		return
	}
	g.job = nil
	compareNumbers := func(a, b *Job) int { return cmp.Compare(a.number, b.number) }
	index, _ := slices.BinarySearchFunc(s.runningJobs, job, compareNumbers)
	s.runningJobs = slices.Delete(s.runningJobs, index, index+1)
	if receipt == nil {
		g.dispute.nextSegment = min(g.dispute.nextSegment, g.index)
		if s.needsValidity(g.dispute) {
			s.validityQueue.addDispute(g.dispute)
		}
		for _, t := range g.targets {
			s.changeCoverage(t.attacker, -1)
			s.advanceCover(t.attacker)
		}
		return
	}
	s.setReceipt(g, receipt)
	for _, t := range g.targets {
		s.queueConviction(t)
	}
}

func (s *Schedule) setReceipt(g *segment, receipt *protocol.Receipt) {
	g.receipt = receipt
	g.dispute.receiptCount++
	if g.dispute.canProveValidity() {
		s.completeQueue.addDispute(g.dispute)
	}
}
