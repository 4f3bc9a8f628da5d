// Package schedule decides what a prover compares, computes and submits. It is pure and deterministic: the caller
// reports events and completed work, calls Plan, and performs the returned actions.
package schedule

import (
	"slices"
	"time"

	"arbiter/internal/agent"
	"arbiter/internal/agent/prover/mirror"
	"arbiter/protocol"
)

// Options are the fixed parameters of a Schedule.
type Options struct {
	Genesis *protocol.Genesis
	// Prover is the bonded identity that backs the correct claims.
	Prover protocol.Address
	// ProvesEveryEpoch gives idle slots to validity proofs of undisputed epochs too.
	ProvesEveryEpoch bool
	// Receipts are verified receipts of an earlier run, all with the prover's beneficiary.
	Receipts []protocol.Receipt
}

// Capacity describes the reachable executors.
type Capacity struct {
	SlotCount int
	// ProofTime is P, the time to compute one proof on a free slot.
	ProofTime time.Duration
}

// Actions is work for the caller. It reports the end of each query, started job and proof exactly once.
type Actions struct {
	Queries       []*Query
	CancelledJobs []*Job
	StartedJobs   []*Job
	Proofs        []*Proof
}

// Schedule is the state of one prover. One goroutine owns it.
type Schedule struct {
	options  Options
	tree     *mirror.Tree
	chain    agent.Chain
	capacity Capacity
	// nowMs is the latest known arbiter time. It is ahead of tree.NowMs while events are missing.
	nowMs protocol.Uint64

	// disputes holds the consecutive epochs after tree.ResolvedEpoch in which the tree shows the prover's proposal.
	// A wrong claim in one of them can't be orphaned, so it ends only when all its backers are eliminated.
	disputes []*dispute
	// Each queue holds at least the disputes that have its kind of work.
	queryQueue, faultQueue, validityQueue, completeQueue disputeQueue

	attackers      map[protocol.Address]*attacker
	storedReceipts map[protocol.Uint64][]protocol.Receipt
	// runningJobs is in order of start.
	runningJobs []*Job
	queryCount  int
	// targets holds one conviction for each attacker that has a receipt against it and is in no proof in flight.
	targets []target
	actions Actions
}

// New returns a schedule that takes ownership of tree.
func New(options Options, tree *mirror.Tree) *Schedule {
	s := &Schedule{
		options: options, tree: tree,
		attackers: map[protocol.Address]*attacker{}, storedReceipts: map[protocol.Uint64][]protocol.Receipt{},
	}
	for _, receipt := range options.Receipts {
		if receipt.Epoch > tree.ResolvedEpoch {
			s.storedReceipts[receipt.Epoch] = append(s.storedReceipts[receipt.Epoch], receipt)
		}
	}
	s.options.Receipts = nil
	return s
}

// ReplaceTree continues from a newer tree after a gap in the events. Receipts and running jobs are kept: a flood
// that outruns the event stream would otherwise restart every job.
func (s *Schedule) ReplaceTree(tree *mirror.Tree) {
	for _, d := range s.disputes {
		d.isClosed = true
		for _, g := range d.segments {
			if g.receipt != nil && d.claim.Epoch > tree.ResolvedEpoch {
				s.storedReceipts[d.claim.Epoch] = append(s.storedReceipts[d.claim.Epoch], *g.receipt)
			}
		}
	}
	s.tree, s.disputes, s.attackers = tree, nil, map[protocol.Address]*attacker{}
	s.openDisputes()
	for _, job := range slices.Clone(s.runningJobs) {
		if d := s.findDispute(job.Epoch); d != nil {
			job.segment = d.getSegment(job.Segment)
			job.segment.job = job
		} else {
			s.cancelJob(job)
		}
	}
}

// SetChain reports the epochs that the prover can judge.
func (s *Schedule) SetChain(chain agent.Chain) { s.chain = chain }

// SetCapacity reports a change of the executors.
func (s *Schedule) SetCapacity(capacity Capacity) { s.capacity = capacity }

// ApplyUpdate applies the next update of the event stream.
func (s *Schedule) ApplyUpdate(update protocol.Update[protocol.Event]) {
	for index := range update.Items {
		event := &update.Items[index]
		s.tree.ApplyEvent(event)
		switch event.Kind {
		case protocol.EventProposed:
			if d := s.findDispute(event.Epoch); d != nil && event.Parent == d.claim.Parent {
				s.addProposal(d, proposal{backer: event.Account, claimID: event.ClaimID}, event.TimeMs)
			}
		case protocol.EventEliminated:
			s.removeAttacker(event.Account)
		case protocol.EventResolved:
			s.closeDispute(event.Epoch)
		default:
		}
	}
	s.nowMs = update.NowMs
	s.tree.AdvanceTime(update.NowMs, update.Head)
}

// Plan returns the actions that the inputs since the last call require.
func (s *Schedule) Plan() Actions {
	s.openDisputes()
	s.planQueries()
	s.planJobs()
	s.planProofs()
	actions := s.actions
	s.actions = Actions{}
	return actions
}

// Status is a summary of the schedule for metrics and readiness.
type Status struct {
	// LagMs is the arbiter time by which the applied events are behind the arbiter.
	LagMs protocol.Uint64
	// AttackerCount counts the identities known to back a wrong child of a correct claim.
	AttackerCount   int
	RunningJobCount int
	// LateIdentityCount counts the late entries to the oldest epoch, up to the number that escalates it.
	LateIdentityCount int
	// HeldProofCount counts the convictions and validity proofs that can't be submitted safely yet.
	HeldProofCount int
}

// GetStatus returns the status after the last Plan.
func (s *Schedule) GetStatus() Status {
	status := Status{
		LagMs:           s.nowMs - min(s.nowMs, s.tree.NowMs),
		AttackerCount:   len(s.attackers),
		RunningJobCount: len(s.runningJobs),
		HeldProofCount:  len(s.targets) + len(s.completeQueue),
	}
	if len(s.disputes) > 0 {
		status.LateIdentityCount = len(s.disputes[0].lateBackers)
	}
	return status
}
