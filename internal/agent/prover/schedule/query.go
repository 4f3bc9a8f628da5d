package schedule

import (
	"context"

	"golang.org/x/sync/errgroup"

	"arbiter/protocol"
)

const (
	maxQueriesInFlight   = 2
	maxDownloadsInFlight = 16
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
	dispute   *dispute
	proposals []proposal
	claimIDs  []protocol.Hash
}

// Run performs the query. If the arbiter does not have the correct claim, it compares the checkpoints itself.
func (q *Query) Run(ctx context.Context, reader Reader) ([]protocol.Divergence, error) {
	correct := q.dispute.claim
	divergences, err := reader.GetDivergences(ctx, correct.ID, q.claimIDs)
	if err != nil || divergences != nil {
		return divergences, err
	}
	divergences = make([]protocol.Divergence, len(q.claimIDs))
	downloads, ctx := errgroup.WithContext(ctx)
	downloads.SetLimit(maxDownloadsInFlight)
	for index, claimID := range q.claimIDs {
		downloads.Go(func() error {
			checkpoints, err := reader.GetCheckpoints(ctx, claimID)
			divergences[index].Segment = findFirstDifference(checkpoints, correct.Checkpoints)
			return err
		})
	}
	if err := downloads.Wait(); err != nil {
		return nil, err
	}
	return divergences, nil
}

func findFirstDifference(checkpoints, reference []protocol.Hash) *protocol.Uint64 {
	for index := range min(len(checkpoints), len(reference)) {
		if checkpoints[index] != reference[index] {
			return new(protocol.Uint64(index))
		}
	}
	return nil
}

// addProposal takes a wrong proposal from an event or a scan. Both may report the same one.
func (s *Schedule) addProposal(d *dispute, backer protocol.Address, claimID protocol.Hash) {
	p := proposal{backer: backer, claimID: claimID}
	if d.knownProposals[p] || !s.needsConviction(backer) {
		return
	}
	d.knownProposals[p] = true
	s.queueComparison(d, p)
}

func (s *Schedule) queueComparison(d *dispute, p proposal) {
	if len(d.uncompared) == 0 {
		s.queryQueue.addDispute(d)
	}
	d.uncompared = append(d.uncompared, p)
}

// needsConviction reports whether an identity is neither eliminated nor contradicted by a finished receipt.
func (s *Schedule) needsConviction(address protocol.Address) bool {
	if a := s.attackers[address]; a != nil {
		return !a.hasReceipt
	}
	_, isEliminated := s.eliminated[address]
	return !isEliminated
}

func (s *Schedule) planQueries() {
	limit := min(protocol.MaxPageSize, maxCheckpointsPerQuery/s.options.Genesis.SegmentCount())
	for s.queryCount < maxQueriesInFlight {
		d := s.queryQueue.findFirst(func(d *dispute) bool { return len(d.uncompared) > 0 })
		if d == nil {
			return
		}
		query := &Query{dispute: d}
		for ; len(d.uncompared) > 0 && len(query.proposals) < limit; d.uncompared = d.uncompared[1:] {
			if p := d.uncompared[0]; s.needsConviction(p.backer) {
				query.proposals = append(query.proposals, p)
				query.claimIDs = append(query.claimIDs, p.claimID)
			}
		}
		if len(query.proposals) > 0 {
			s.queryCount++
			s.actions.Queries = append(s.actions.Queries, query)
		}
	}
}

// FinishQuery reports the result of Query.Run, or nil after a failure. A claim without a segment is no longer pending.
func (s *Schedule) FinishQuery(query *Query, divergences []protocol.Divergence) {
	d := query.dispute
	s.queryCount--
	for index, p := range query.proposals {
		switch {
		case d.isClosed || !s.needsConviction(p.backer):
		case index >= len(divergences):
			s.queueComparison(d, p)
		case divergences[index].Segment != nil &&
			*divergences[index].Segment < protocol.Uint64(len(d.claim.Checkpoints)):
			s.addTarget(d.getSegment(*divergences[index].Segment), p)
		default:
			delete(d.knownProposals, p)
		}
	}
}
