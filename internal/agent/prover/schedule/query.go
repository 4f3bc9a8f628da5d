package schedule

import (
	"slices"

	"arbiter/protocol"
)

const (
	maxQueriesInFlight = 2
	// maxCheckpointsPerQuery bounds what a replica reads for one query to 8 MiB.
	maxCheckpointsPerQuery = 256 << 10
)

// proposal is one identity backing one wrong child of a correct claim.
type proposal struct {
	backer  protocol.Address
	claimID protocol.Hash
}

// Query asks the arbiter for the first segment in which each claim differs from the correct one.
type Query struct {
	ReferenceID protocol.Hash
	ClaimIDs    []protocol.Hash

	dispute   *dispute
	proposals []proposal
}

func (s *Schedule) addProposal(d *dispute, p proposal, timeMs protocol.Uint64) {
	if p.claimID == d.claim.ID {
		return
	}
	if timeMs >= d.pending.DeadlineMs && !d.isEscalated() && !slices.Contains(d.lateBackers, p.backer) {
		d.lateBackers = append(d.lateBackers, p.backer)
	}
	s.queueComparison(d, p)
}

func (s *Schedule) queueComparison(d *dispute, p proposal) {
	if len(d.uncompared) == 0 {
		s.queryQueue.addDispute(d)
	}
	d.uncompared = append(d.uncompared, p)
	d.addedCount++
}

// needsConviction reports whether an identity is neither eliminated nor contradicted by a finished receipt.
func (s *Schedule) needsConviction(address protocol.Address) bool {
	if a := s.attackers[address]; a != nil {
		return !a.hasReceipt
	}
	return !s.tree.IsEliminated(address)
}

func (s *Schedule) planQueries() {
	limit := min(protocol.MaxPageSize, maxCheckpointsPerQuery/s.options.Genesis.SegmentCount())
	for s.queryCount < maxQueriesInFlight {
		d := s.queryQueue.findFirst(func(d *dispute) bool { return len(d.uncompared) > 0 })
		if d == nil {
			return
		}
		query := &Query{ReferenceID: d.claim.ID, dispute: d}
		for ; len(d.uncompared) > 0 && len(query.proposals) < limit; d.uncompared = d.uncompared[1:] {
			if p := d.uncompared[0]; s.needsConviction(p.backer) {
				query.proposals, query.ClaimIDs = append(query.proposals, p), append(query.ClaimIDs, p.claimID)
			} else {
				d.comparedCount++
			}
		}
		if len(query.proposals) > 0 {
			s.queryCount++
			s.actions.Queries = append(s.actions.Queries, query)
		}
	}
}

// FinishQuery reports the arbiter's answer, or nil after a failure. A claim without a valid segment in the answer is
// compared again until its backer is eliminated.
func (s *Schedule) FinishQuery(query *Query, divergences []protocol.Divergence) {
	d := query.dispute
	s.queryCount--
	d.comparedCount += len(query.proposals)
	for index, p := range query.proposals {
		switch {
		case d.isClosed || !s.needsConviction(p.backer):
		case index < len(divergences) && divergences[index].Segment != nil &&
			*divergences[index].Segment < protocol.Uint64(len(d.claim.Checkpoints)):
			s.addTarget(d.getSegment(*divergences[index].Segment), p)
		default:
			s.queueComparison(d, p)
		}
	}
}
