package admission

import (
	"time"

	"arbiter/internal/node/admission/precheck"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// maxDemotedBacklog is the queued work of a demoted class beyond which its further submissions are refused.
const maxDemotedBacklog = 25 * time.Millisecond

var errOverloaded = protocol.Errorf(protocol.ReasonOverloaded,
	"over %d recent requests of this connection had no effect, and the queue for such connections is full",
	toleratedPenalties)

// Submit checks and replicates a submission. See precheck.Pipeline.Submit.
func (s *Session) Submit(submission *protocol.Submission, encoded []byte, done func(tournament.Outcome)) {
	s.pipeline.Submit(submission, encoded, done)
}

// CheckSubmissionBacklog returns an overloaded error if the next submission should be refused without being decoded.
// A connection that has nothing queued is never refused, so a demoted honest agent or a proxy still gets its turn.
func (s *Session) CheckSubmissionBacklog() error {
	owner := s.selectClass(KindSubmission)
	if owner != classDemoted || s.queuedJobCount.Load() == 0 {
		return nil
	}
	if s.controller.capacity.queues[owner][KindSubmission].GetStatistics().QueuedCost <= maxDemotedBacklog {
		return nil
	}
	s.controller.metrics.refusals.Inc()
	return errOverloaded
}

// RecordJunk notes a request that was invalid or repeated. Many of them demote the client.
func (s *Session) RecordJunk() { s.client.Load().addPenalty(true) }

// submissionOrigin implements precheck.Origin. It derives a client's standing from the fate of its submissions.
type submissionOrigin struct{ session *Session }

func (o submissionOrigin) Schedule(estimate time.Duration, run func()) {
	o.session.Schedule(KindSubmission, estimate, run)
}

func (o submissionOrigin) Charge(extra time.Duration) { o.session.Charge(KindSubmission, extra, 0) }

func (o submissionOrigin) AfterBarrier(resume func(error)) {
	owner := classDemoted
	if o.session.selectClass(KindSubmission) != classDemoted {
		owner = o.session.selectClass(KindStatus)
	}
	o.session.afterBarrier(owner, ScopeState, resume)
}

func (o submissionOrigin) RecordAdmission(admission precheck.Admission) {
	const bytesPerRead = 1 << 10
	o.session.input.add(admission.ByteCount, admission.ByteCount/bytesPerRead)
	sender := o.session.client.Load()
	isRelayed := sender.address != nil && *sender.address != admission.Sender
	if admission.IsExtra || isRelayed {
		sender.addPenalty(false)
		return
	}
	// The refund keeps proofs and a chain of first proposals ahead of all junk and extra proposals of their class.
	o.session.getBacklog(KindSubmission).RefundUsage(admission.Cost)
	sender.removePenalty()
}

func (o submissionOrigin) RecordOutcome(submission *protocol.Submission, outcome tournament.Outcome) {
	o.session.controller.metrics.countOutcome(outcome)
	sender := o.session.client.Load()
	isOwn := sender.address != nil && *sender.address == submission.Sender
	reason := protocol.GetReason(outcome.Err)
	switch {
	case outcome.Err == nil && !outcome.IsRetry:
		if submission.ProveFault != nil || submission.ProveValidity != nil {
			sender.recordProof()
		}
	case reason.IsRetryable() && !outcome.IsWithheld:
	case isOwn && (outcome.IsRetry || isLostRace(reason)): // These still count as usage.
	default:
		sender.addPenalty(true)
	}
}

// isLostRace reports whether an honest agent gets this rejection when another submission precedes its own.
func isLostRace(reason protocol.Reason) bool {
	switch reason {
	case protocol.ReasonAlreadyProposed, protocol.ReasonEpochResolved, protocol.ReasonEntryClosed,
		protocol.ReasonNoFault, protocol.ReasonAlreadyProven, protocol.ReasonClaimNotPending,
		protocol.ReasonAlreadyReleased:
		return true
	}
	return false
}
