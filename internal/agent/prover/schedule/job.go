package schedule

import (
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

	segment *segment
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
		InputsRoot: s.tree.GetSeal(claim.Epoch), PreRoot: claim.GetPreRoot(g.index), PostRoot: claim.Checkpoints[g.index],
	}
}

func (s *Schedule) startJob(g *segment, kind JobKind) {
	g.job = s.describeJob(g)
	g.job.Kind = kind
	s.runningJobs = append(s.runningJobs, g.job)
	s.actions.StartedJobs = append(s.actions.StartedJobs, g.job)
	for _, t := range g.targets {
		s.changeCoverage(t.attacker, 1)
	}
}

func (s *Schedule) cancelJob(job *Job) {
	s.FinishJob(job, nil)
	s.actions.CancelledJobs = append(s.actions.CancelledJobs, job)
}

// FinishJob reports a job's verified receipt, or nil after a failure, which makes the segment eligible again.
// The report of a cancelled job only withdraws a cancellation that Plan has not returned yet.
func (s *Schedule) FinishJob(job *Job, receipt *protocol.Receipt) {
	g, isSameJob := job.segment, func(other *Job) bool { return other == job }
	if g.job != job {
		s.actions.CancelledJobs = slices.DeleteFunc(s.actions.CancelledJobs, isSameJob)
		return
	}
	g.job = nil
	s.runningJobs = slices.DeleteFunc(s.runningJobs, isSameJob)
	if receipt == nil {
		g.dispute.nextSegment = min(g.dispute.nextSegment, g.index)
		if s.options.ProvesEveryEpoch {
			s.validityQueue.addDispute(g.dispute)
		}
		for _, t := range g.targets {
			s.changeCoverage(t.attacker, -1)
		}
		return
	}
	s.setReceipt(g, receipt)
	if len(g.targets) > 0 {
		g.dispute.reservation.addedCount = g.dispute.addedCount
	}
	for _, t := range g.targets {
		if !t.attacker.isEliminated {
			g.dispute.reservation.attacker = t.attacker
		}
		s.queueConviction(t)
	}
}

func (s *Schedule) setReceipt(g *segment, receipt *protocol.Receipt) {
	g.receipt = receipt
	if g.dispute.receiptCount++; g.dispute.hasAllReceipts() {
		s.completeQueue.addDispute(g.dispute)
	}
}
