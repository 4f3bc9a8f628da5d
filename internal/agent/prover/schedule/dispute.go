package schedule

import (
	"cmp"
	"slices"

	"arbiter/internal/agent"
	"arbiter/internal/agent/prover/mirror"
	"arbiter/protocol"
)

// escalationThreshold is the number of late identities at which the oldest epoch gets a validity proof.
const escalationThreshold = 2

// dispute is the tournament of one epoch on the correct chain. It may have no wrong claim.
type dispute struct {
	claim *agent.Claim
	// pending is the arbiter's record of claim.
	pending *mirror.Claim
	// isClosed is set once the epoch has resolved or the tree has been replaced.
	isClosed bool

	// uncompared holds the wrong proposals whose first wrong segment is unknown and in no query.
	uncompared []proposal
	// addedCount counts the proposals that have entered uncompared, and comparedCount those that have left it
	// and are in no query.
	addedCount, comparedCount int

	segments     map[protocol.Uint64]*segment
	receiptCount int
	// Every segment before nextSegment has a job or a receipt.
	nextSegment protocol.Uint64
	// uncoveredCount is the sum over segments.
	uncoveredCount int

	// lateBackers holds the first identities that backed a wrong claim after the correct claim's deadline.
	lateBackers []protocol.Address
	// initialCount is addedCount at the start of the escalation.
	initialCount int
	reservation  reservation
}

// segment is the work for one receipt, and the attackers whose claims first go wrong there.
type segment struct {
	dispute *dispute
	index   protocol.Uint64
	// At most one of job and receipt is set. Either covers the targets.
	job     *Job
	receipt *protocol.Receipt
	// targets holds one claim per attacker: its elimination cancels the others.
	targets []target
	// uncoveredCount counts the targets whose attacker no job or receipt covers.
	uncoveredCount int
}

func (g *segment) isCovering() bool { return g.job != nil || g.receipt != nil }

func (d *dispute) getSegment(index protocol.Uint64) *segment {
	if d.segments[index] == nil {
		d.segments[index] = &segment{dispute: d, index: index}
	}
	return d.segments[index]
}

func (d *dispute) isEscalated() bool { return len(d.lateBackers) == escalationThreshold }

func (d *dispute) hasAllReceipts() bool { return d.receiptCount == len(d.claim.Checkpoints) }

// hasUnstartedSegment reports whether a validity proof needs segment nextSegment, after skipping the started ones.
func (d *dispute) hasUnstartedSegment() bool {
	for d.segments[d.nextSegment] != nil && d.segments[d.nextSegment].isCovering() {
		d.nextSegment++
	}
	return !d.pending.IsProven && int(d.nextSegment) < len(d.claim.Checkpoints)
}

func (s *Schedule) findDispute(epoch protocol.Uint64) *dispute {
	if len(s.disputes) == 0 {
		return nil
	}
	if index := epoch - s.disputes[0].claim.Epoch; index < protocol.Uint64(len(s.disputes)) {
		return s.disputes[index]
	}
	return nil
}

// getBackedEpoch returns the last epoch up to which no wrong claim can resolve.
func (s *Schedule) getBackedEpoch() protocol.Uint64 {
	return s.tree.ResolvedEpoch + protocol.Uint64(len(s.disputes))
}

func (s *Schedule) openDisputes() {
	for {
		claim := s.chain.FindClaim(s.getBackedEpoch() + 1)
		if claim == nil {
			return
		}
		pending := s.tree.FindClaim(claim.ID)
		if pending == nil || !slices.Contains(pending.Backers, s.options.Prover) {
			return
		}
		s.openDispute(&dispute{claim: claim, pending: pending, segments: map[protocol.Uint64]*segment{}})
	}
}

func (s *Schedule) openDispute(d *dispute) {
	s.disputes = append(s.disputes, d)
	for _, receipt := range s.storedReceipts[d.claim.Epoch] {
		if g := d.getSegment(receipt.Segment); g.receipt == nil && s.describeJob(g).IsProvenBy(&receipt) {
			s.setReceipt(g, &receipt)
		}
	}
	delete(s.storedReceipts, d.claim.Epoch)
	for child := range s.tree.ScanChildren(d.claim.Parent) {
		for _, backer := range child.Backers {
			s.addProposal(d, proposal{backer: backer, claimID: child.ID}, child.DeadlineMs-s.options.Genesis.WindowMs)
		}
	}
	if s.options.ProvesEveryEpoch {
		s.validityQueue.addDispute(d)
	}
}

func (s *Schedule) closeDispute(epoch protocol.Uint64) {
	delete(s.storedReceipts, epoch)
	d := s.findDispute(epoch)
	if d == nil {
		return
	}
	d.isClosed = true
	s.disputes[0], s.disputes = nil, s.disputes[1:]
	for _, job := range slices.Clone(s.runningJobs) {
		if job.Epoch == epoch {
			s.cancelJob(job)
		}
	}
}

// disputeQueue is a set of disputes in epoch order.
type disputeQueue []*dispute

func (q *disputeQueue) addDispute(d *dispute) {
	index, isPresent := slices.BinarySearchFunc(*q, d, func(a, b *dispute) int { return cmp.Compare(a.claim.Epoch, b.claim.Epoch) })
	if !isPresent {
		*q = slices.Insert(*q, index, d)
	}
}

// findFirst returns the lowest unresolved dispute that has work, or nil. It drops the disputes before that one.
func (q *disputeQueue) findFirst(hasWork func(*dispute) bool) *dispute {
	for ; len(*q) > 0; (*q)[0], *q = nil, (*q)[1:] {
		if d := (*q)[0]; !d.isClosed && hasWork(d) {
			return d
		}
	}
	return nil
}
