package schedule

import "arbiter/protocol"

// streamState tells whether the events have delivered every new claim. If not, scans read the missing ones.
type streamState struct {
	// eventCount is the number of the last observed event.
	eventCount protocol.Uint64
	// summary is the last observed summary.
	summary protocol.Summary
	// Every claim that was created up to coveredSequence is known, or will be read by a requested scan.
	coveredSequence protocol.Uint64
}

// ObserveEvents reports consecutive events. A gap before them costs only a read of the claims created in it.
func (s *Schedule) ObserveEvents(events []protocol.Event) {
	for index := range events {
		event := &events[index]
		if event.Number > s.stream.eventCount+1 {
			s.scanNewClaims()
		}
		s.stream.eventCount = event.Number
		s.applyEvent(event)
	}
}

func (s *Schedule) applyEvent(event *protocol.Event) {
	d := s.findDispute(event.Epoch)
	switch {
	case event.Kind == protocol.EventEliminated:
		s.removeAttacker(event.Account)
	case d == nil:
	case event.Kind == protocol.EventProven && event.ClaimID == d.claim.ID:
		s.refreshRecord(d)
	case event.Kind == protocol.EventProven:
		s.requestScan(d, 0) // The event does not name the parent. A proven claim has no sibling.
	case event.Kind != protocol.EventProposed || event.Parent != d.claim.Parent:
	case event.ClaimID != d.claim.ID:
		// Only a scan can tell whether the event is older than the elimination, or the elimination never happened.
		if _, isEliminated := s.eliminated[event.Account]; !s.isBacked(d) && (isEliminated || event.Endorsed) {
			d.scan.hasMissedEvents = true
		}
		s.addProposal(d, event.Account, event.ClaimID)
	case !d.isPending() || d.record.Endorsed != event.Endorsed || d.record.DeadlineMs != event.DeadlineMs:
		s.refreshRecord(d)
	}
}

// ObserveSummary reports a summary. The caller reads one about every 100 ms, from any replica.
func (s *Schedule) ObserveSummary(summary protocol.Summary) {
	previous := s.stream.summary
	if summary.EventCount < previous.EventCount {
		return
	}
	s.stream.summary = summary
	s.nowMs = max(s.nowMs, summary.NowMs)
	switch {
	case len(s.disputes) == 0:
		// A new dispute starts with a complete scan.
		s.stream.coveredSequence = summary.SubmissionCount
	case s.stream.eventCount >= previous.EventCount:
		s.stream.coveredSequence = max(s.stream.coveredSequence, previous.SubmissionCount)
	case s.stream.coveredSequence < summary.SubmissionCount:
		s.scanNewClaims()
	}
	s.rescanDisputes()
	s.startFallbacks()
}

func (s *Schedule) scanNewClaims() {
	for _, d := range s.disputes {
		s.requestScan(d, s.stream.coveredSequence+1)
		d.scan.hasMissedEvents = true
	}
	s.stream.coveredSequence = max(s.stream.coveredSequence, s.stream.summary.SubmissionCount)
}

// refreshRecord requests a scan that lists few claims, if any.
func (s *Schedule) refreshRecord(d *dispute) { s.requestScan(d, s.stream.summary.SubmissionCount+1) }
