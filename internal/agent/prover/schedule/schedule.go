package schedule

import (
	"context"
	"maps"
	"slices"
	"time"

	"arbiter/internal/agent"
	"arbiter/protocol"
)

// Options are the fixed parameters of a Schedule.
type Options struct {
	Genesis *protocol.Genesis
	// Beneficiary is named in the prover's receipts.
	Beneficiary protocol.Address
	// ProvesEveryEpoch gives idle slots to validity proofs of undisputed epochs too.
	ProvesEveryEpoch bool
	// Receipts are verified receipts of an earlier run, all with the prover's beneficiary.
	Receipts []protocol.Receipt
}

// Capacity describes the reachable executors.
type Capacity struct {
	SlotCount int
	// QueueLength is positive if one executor splits the jobs over all slots and serves them by urgency. It limits the
	// jobs that wait there ahead of a new one.
	QueueLength int
	// ProofTime is P, the time to compute one proof on a free slot.
	ProofTime time.Duration
}

// Reader is the linearizable queries of client.Client that the actions use.
type Reader interface {
	GetSummary(ctx context.Context) (protocol.Summary, error)
	GetClaim(ctx context.Context, id protocol.Hash) (*protocol.Claim, error)
	GetChildClaims(ctx context.Context, parent protocol.Hash, cursor protocol.Uint64, limit int) (claimPage, error)
	GetBackers(ctx context.Context, id protocol.Hash, cursor protocol.Uint64, limit int) (backerPage, error)
	GetCheckpoints(ctx context.Context, id protocol.Hash) ([]protocol.Hash, error)
	GetDivergences(ctx context.Context, reference protocol.Hash, ids []protocol.Hash) ([]protocol.Divergence, error)
}

type (
	claimPage  = protocol.Page[protocol.Claim]
	backerPage = protocol.Page[protocol.Address]
)

// Actions is work for the caller. It reports the end of each scan, query, started job and proof exactly once.
// The methods of an action may run in any goroutine.
type Actions struct {
	Scans         []*Scan
	Queries       []*Query
	CancelledJobs []*Job
	StartedJobs   []*Job
	// Promotions occur only with Capacity.QueueLength.
	Promotions []Promotion
	Proofs     []*Proof
}

// Schedule is the state of one prover. One goroutine owns it.
type Schedule struct {
	options    Options
	view       agent.View
	capacity   Capacity
	leaderJobs LeaderJobs
	stream     streamState
	// nowMs is the latest known arbiter time.
	nowMs protocol.Uint64

	// disputes holds the consecutive epochs after view.ResolvedEpoch that the prover backs. A wrong claim in one of
	// them can't be orphaned, so it ends only when all its backers are eliminated. A prover whose proposal is refused
	// also disputes the other epochs that it can judge.
	disputes []*dispute
	// Each queue holds at least the disputes that have its kind of work.
	scanQueue, queryQueue, faultQueue, validityQueue, completeQueue disputeQueue

	attackers map[protocol.Address]*attacker
	// eliminated maps an identity to the value of scanNumber when its elimination became known.
	eliminated map[protocol.Address]uint64
	// hasPresumedElimination is set if removeTarget has removed an attacker since the last rescanDisputes.
	hasPresumedElimination bool
	// unreported holds the attackers that a rejected proof has removed, and whose elimination is not known.
	unreported     map[protocol.Address]bool
	storedReceipts map[protocol.Uint64][]protocol.Receipt
	// runningJobs is in order of start.
	runningJobs []*Job
	// lostJobCount is Status.LostJobCount.
	lostJobCount int
	// scanNumber and jobNumber are the numbers of the last started scan and job.
	scanNumber, jobNumber uint64
	// The counts of the actions in flight.
	scanCount, queryCount, proofCount int
	// retriedTargetCount counts the targets in flight that the guard has held before.
	retriedTargetCount int
	// targets holds one conviction for each attacker that has a receipt against it and is in no proof in flight.
	targets []target
	actions Actions
}

// New returns a schedule that starts at a view of the tracker.
func New(options Options, view agent.View) *Schedule {
	s := &Schedule{options: options, view: view, storedReceipts: map[protocol.Uint64][]protocol.Receipt{}}
	for _, receipt := range options.Receipts {
		s.storedReceipts[receipt.Epoch] = append(s.storedReceipts[receipt.Epoch], receipt)
	}
	s.options.Receipts = nil
	s.reload(acceptReceipt)
	return s
}

func acceptReceipt(*protocol.Receipt) bool { return true }

// SetView reports the tracker's current view.
func (s *Schedule) SetView(view agent.View) {
	previous := s.view
	s.view = view
	if view.Generation != previous.Generation {
		s.stream = streamState{}
		s.nowMs = 0
		s.reload(acceptReceipt)
		return
	}
	for len(s.disputes) > 0 && s.disputes[0].claim.Epoch <= view.ResolvedEpoch {
		s.closeOldestDispute()
	}
}

// ReviewRules follows a change of the rules, which may have revoked executors and changed endorsements. It discards the
// receipts for which isValid returns false. If there is none, every attacker stays covered.
func (s *Schedule) ReviewRules(isValid func(*protocol.Receipt) bool) {
	s.filterStoredReceipts(isValid)
	for _, d := range s.disputes {
		for _, g := range d.segments {
			if g.receipt != nil && !isValid(g.receipt) {
				s.reload(isValid)
				return
			}
		}
		s.refreshRecord(d)
	}
}

func (s *Schedule) filterStoredReceipts(isValid func(*protocol.Receipt) bool) {
	maps.DeleteFunc(s.storedReceipts, func(epoch protocol.Uint64, _ []protocol.Receipt) bool {
		return epoch <= s.view.ResolvedEpoch
	})
	for epoch, receipts := range s.storedReceipts {
		s.storedReceipts[epoch] = slices.DeleteFunc(receipts, func(r protocol.Receipt) bool { return !isValid(&r) })
	}
}

// reload forgets all claims and reads them again.
// It keeps the running jobs that the chain still needs, and the receipts for which isValid returns true.
func (s *Schedule) reload(isValid func(*protocol.Receipt) bool) {
	for _, d := range s.disputes {
		d.isClosed = true
		for _, g := range d.segments {
			isLive := func(t target) bool { return !t.attacker.isEliminated || s.unreported[t.attacker.address] }
			if g.isCovering() && slices.ContainsFunc(g.targets, isLive) {
				s.lostJobCount++
			}
			if g.receipt != nil {
				s.storedReceipts[d.claim.Epoch] = append(s.storedReceipts[d.claim.Epoch], *g.receipt)
			}
		}
	}
	s.filterStoredReceipts(isValid)
	s.disputes = nil
	s.targets = nil
	s.attackers = map[protocol.Address]*attacker{}
	s.unreported = map[protocol.Address]bool{}
	s.eliminated = map[protocol.Address]uint64{}
	s.openDisputes()
	for _, job := range slices.Clone(s.runningJobs) {
		s.adoptJob(job)
	}
}

// SetCapacity reports a change of the executors.
func (s *Schedule) SetCapacity(capacity Capacity) { s.capacity = capacity }

// Plan returns the actions that the inputs since the last call require.
func (s *Schedule) Plan() Actions {
	s.openDisputes()
	s.planScans()
	s.planQueries()
	s.planJobs()
	s.planProofs()
	actions := s.actions
	s.actions = Actions{}
	return actions
}

// Status is a summary of the schedule for metrics and readiness.
type Status struct {
	// LagMs is the arbiter time for which a read of the oldest tournament has been outstanding.
	LagMs protocol.Uint64
	// IsLoading is set until the first page of the oldest tournament has been read.
	IsLoading bool
	// AttackerCount counts the identities known to back a wrong child of a correct claim.
	AttackerCount   int
	RunningJobCount int
	// LostJobCount counts the jobs whose attackers a reload has forgotten before their elimination.
	LostJobCount int
	// HeldProofCount counts the convictions and validity proofs that can't be submitted safely yet.
	HeldProofCount int
}

// GetStatus returns the status after the last Plan.
func (s *Schedule) GetStatus() Status {
	status := Status{
		AttackerCount:   len(s.attackers),
		RunningJobCount: len(s.runningJobs),
		LostJobCount:    s.lostJobCount,
		HeldProofCount:  len(s.targets) + s.retriedTargetCount + len(s.completeQueue),
	}
	if len(s.disputes) > 0 {
		oldest := s.disputes[0]
		status.IsLoading = !oldest.scan.hasFirstPage
		if oldest.scan.isActive() && oldest.scan.requestMs > 0 {
			status.LagMs = s.nowMs - oldest.scan.requestMs
		}
	}
	return status
}
