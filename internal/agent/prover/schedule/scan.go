package schedule

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"arbiter/client"
	"arbiter/protocol"
)

const (
	maxScansInFlight = 8
	// rescanIntervalMs is the time between two complete reads of the oldest tournament while it has no work.
	rescanIntervalMs = 1000
)

// Scan reads one page of a tournament on the correct chain, and the record of its correct claim.
type Scan struct {
	dispute *dispute
	number  uint64
	cursor  protocol.Uint64
}

// ScanResult is the result of Scan.Run.
type ScanResult struct {
	// page lists all backers of each wrong claim.
	page claimPage
	// record is nil if the arbiter does not know the correct claim.
	record *protocol.Claim
}

// scanState is the progress of reading one tournament. At most one of its scans is in flight.
type scanState struct {
	// cursor is the sequence from which claims are still to be read, or nil.
	cursor                   *protocol.Uint64
	isInFlight, hasFirstPage bool
	// hasMissedEvents is set if events were lost or disregarded since the last request of a complete read.
	hasMissedEvents bool
	// requestMs is the arbiter time since which isActive is true.
	requestMs protocol.Uint64
	// rescanMs and eliminatedCount are the summary's values at the last request of a complete read.
	rescanMs, eliminatedCount protocol.Uint64
}

func (c *scanState) isActive() bool { return c.isInFlight || c.cursor != nil }

// Run performs the scan.
func (c *Scan) Run(ctx context.Context, reader Reader) (*ScanResult, error) {
	correct := c.dispute.claim
	page, err := reader.GetChildClaims(ctx, correct.Parent, c.cursor, protocol.MaxPageSize)
	if err != nil {
		return nil, err
	}
	reads, readCtx := errgroup.WithContext(ctx)
	reads.SetLimit(maxDownloadsInFlight)
	for index := range page.Items {
		if claim := &page.Items[index]; claim.ID != correct.ID && hasUnlistedBackers(claim) {
			reads.Go(func() error { return completeBackers(readCtx, reader, claim) })
		}
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	result := &ScanResult{page: page}
	index := slices.IndexFunc(page.Items, func(claim protocol.Claim) bool { return claim.ID == correct.ID })
	if index >= 0 {
		result.record = &page.Items[index]
		return result, nil
	}
	result.record, err = reader.GetClaim(ctx, correct.ID)
	if err != nil {
		return nil, err
	}
	return result, nil
}

func hasUnlistedBackers(claim *protocol.Claim) bool {
	return int(claim.BackerCount) > len(claim.Backers)
}

// completeBackers extends claim.Backers beyond protocol.MaxListedBackers.
func completeBackers(ctx context.Context, reader Reader, claim *protocol.Claim) (err error) {
	if !hasUnlistedBackers(claim) {
		return nil
	}
	getPage := func(ctx context.Context, cursor protocol.Uint64, limit int) (backerPage, error) {
		return reader.GetBackers(ctx, claim.ID, cursor, limit)
	}
	claim.Backers, err = client.CollectItems(ctx, getPage, 0)
	return err
}

func (s *Schedule) requestScan(d *dispute, cursor protocol.Uint64) {
	if !d.scan.isActive() {
		d.scan.requestMs = s.nowMs
	}
	if d.scan.cursor == nil || cursor < *d.scan.cursor {
		d.scan.cursor = &cursor
	}
	s.scanQueue.addDispute(d)
}

// rescanDisputes reads the oldest tournament again, and each unbacked one whose attackers may be incompletely known.
// A wrong claim in any other tournament is blocked until that becomes the oldest.
func (s *Schedule) rescanDisputes() {
	for index, d := range s.disputes {
		if !s.isBacked(d) && s.hasPresumedElimination {
			d.scan.hasMissedEvents = true
		}
		if index == 0 || (!s.isBacked(d) && d.scan.hasMissedEvents) {
			s.rescanDispute(d)
		}
	}
	s.hasPresumedElimination = false
}

func (s *Schedule) isBacked(d *dispute) bool { return d.claim.Epoch <= s.view.BackedEpoch }

// rescanDispute finds what no cursor shows: a further backer of an old claim, whose event was missed. After lost
// events it reads as soon as every known attacker is covered. It also reads whenever the dispute has no work left.
func (s *Schedule) rescanDispute(d *dispute) {
	if d.uncoveredCount > 0 || len(d.uncompared) > 0 || d.scan.isActive() {
		return
	}
	eliminatedCount := s.stream.summary.Ledger.EliminatedCount
	isDue := eliminatedCount != d.scan.eliminatedCount || s.nowMs >= d.scan.rescanMs+rescanIntervalMs
	isIdle := s.proofCount == 0 && !slices.ContainsFunc(s.runningJobs, func(job *Job) bool {
		return job.segment.dispute == d && job.Kind == JobFault
	})
	if isDue && (isIdle || d.scan.hasMissedEvents) {
		d.scan.rescanMs = s.nowMs
		d.scan.eliminatedCount = eliminatedCount
		d.scan.hasMissedEvents = false
		clear(d.knownProposals)
		s.requestScan(d, 0)
	}
}

func (s *Schedule) planScans() {
	for s.scanCount < maxScansInFlight {
		d := s.scanQueue.findFirst(func(d *dispute) bool { return d.scan.cursor != nil && !d.scan.isInFlight })
		if d == nil {
			return
		}
		s.scanCount++
		s.scanNumber++
		s.actions.Scans = append(s.actions.Scans, &Scan{dispute: d, number: s.scanNumber, cursor: *d.scan.cursor})
		d.scan.cursor = nil
		d.scan.isInFlight = true
	}
}

// FinishScan reports a scan's result, or nil after a failure.
func (s *Schedule) FinishScan(scan *Scan, result *ScanResult) {
	d := scan.dispute
	s.scanCount--
	switch {
	case d.isClosed:
		return
	case result == nil:
		s.requestScan(d, scan.cursor)
	case result.page.Next != nil:
		s.requestScan(d, *result.page.Next)
	}
	d.scan.isInFlight = false
	s.scanQueue.addDispute(d)
	if result == nil {
		return
	}
	d.scan.hasFirstPage = true
	s.setRecord(d, result.record)
	for index := range result.page.Items {
		if claim := &result.page.Items[index]; claim.ID != d.claim.ID {
			s.addListedClaim(scan, claim)
		}
	}
}

func (s *Schedule) addListedClaim(scan *Scan, claim *protocol.Claim) {
	backers := claim.Backers
	switch {
	case claim.Proven:
		backers = append(slices.Clip(backers), getClaimAddress(claim.ID))
	case claim.Endorsed && !s.isBacked(scan.dispute):
		// The guard holds every proof that leaves this claim pending, such as one against a backer's other claim.
		backers = []protocol.Address{getClaimAddress(claim.ID)}
	}
	for _, backer := range backers {
		// A read that started after the supposed elimination is the better evidence.
		if number, isEliminated := s.eliminated[backer]; isEliminated && number < scan.number {
			delete(s.eliminated, backer)
		}
		s.addProposal(scan.dispute, backer, claim.ID)
	}
}
