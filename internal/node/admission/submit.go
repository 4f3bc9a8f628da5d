package admission

import (
	"time"

	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// candidate is a submission on its way to the log: shape, then signatures, then state.
type candidate struct {
	tournament.Command
	session *Session
	done    func(tournament.Outcome)
	// hasPassedBarrier is set once the local state is recent enough for a rejection to be final.
	hasPassedBarrier bool
}

// Submit verifies a submission, and replicates it unless the state machine would reject it or has already applied it.
// encoded is its binary encoding, or nil. done must not block. Submissions other than proofs enter the log in the
// order of the calls, except those that must wait for a read barrier or for a conflicting submission.
func (s *Session) Submit(submission *protocol.Submission, encoded []byte, done func(tournament.Outcome)) {
	c := &candidate{session: s, done: done}
	c.Submission, c.Encoded = submission, encoded
	err := s.controller.domain.CheckShape(submission)
	if err == nil && encoded == nil {
		c.Encoded, err = submission.AppendBinary(nil)
	}
	if err != nil {
		c.finish(tournament.Outcome{Err: err})
		return
	}
	position := s.order.takeTicket()
	c.schedule(c.estimateCost(), func() { s.order.runInOrder(position, c.verifySender()) })
}

func (c *candidate) estimateCost() Cost {
	return CostRequest + CostSignature + Cost(len(c.Encoded))*CostRawByte
}

func (c *candidate) schedule(cost Cost, run func()) {
	c.session.controller.scheduler.enqueueJob(submissionWork, job{session: c.session, cost: cost, run: run})
}

// verifySender returns the candidate's next step.
func (c *candidate) verifySender() (step func()) {
	domain := c.session.controller.domain
	identified, err := domain.Identify(c.Submission)
	if err == nil {
		c.Identified, err = identified, domain.VerifySender(identified)
	}
	switch {
	case err != nil:
		return func() { c.finish(tournament.Outcome{Err: err}) }
	case c.isProof():
		return func() { c.schedule(CostRequest, c.verifyProof) }
	}
	return c.checkState
}

func (c *candidate) isProof() bool { return c.ProveFault != nil || c.ProveValidity != nil }

func (c *candidate) checkState() {
	if c.ProveFault != nil {
		c.checkTargets(c.ProveFault.Targets)
	} else if rejection := c.tryAdmit(c.Command); rejection != nil {
		c.confirmRejection(rejection, c.checkState)
	}
}

// tryAdmit checks command, which stands for the candidate, against the state and the commands in flight.
// It returns the state's rejection, or nil if it has finished, deferred or replicated the candidate.
func (c *candidate) tryAdmit(command tournament.Command) (rejection error) {
	controller := c.session.controller
	var outcome tournament.Outcome
	var admitted *inFlightCommand
	var isDeferred bool
	// No entry is applied during the view, so each earlier command is either in the state or still in flight.
	err := controller.replica.ViewMachine(func(machine *tournament.Machine) {
		if outcome = machine.Check(command); !outcome.IsRetry {
			admitted, isDeferred = controller.inFlight.admitCandidate(machine, c, outcome.Err)
		}
	})
	switch {
	case err != nil:
		if admitted != nil {
			controller.inFlight.removeCommand(admitted)
		}
		if !isDeferred {
			c.finish(tournament.Outcome{Err: err})
		}
	case admitted != nil:
		c.replicate(admitted)
	case outcome.IsRetry:
		c.finish(outcome)
	case !isDeferred:
		return outcome.Err
	}
	return nil
}

// confirmRejection repeats a check behind a read barrier, because the local state may lag.
func (c *candidate) confirmRejection(rejection error, check func()) {
	if c.hasPassedBarrier {
		c.finish(tournament.Outcome{Err: rejection})
		return
	}
	c.session.AfterBarrier(func(err error) {
		if err != nil {
			c.finish(tournament.Outcome{Err: err})
			return
		}
		c.hasPassedBarrier = true
		c.scheduleInOrder(check)
	})
}

func (c *candidate) scheduleInOrder(step func()) {
	position := c.session.order.takeTicket()
	c.schedule(CostRequest, func() { c.session.order.runInOrder(position, step) })
}

func (c *candidate) replicate(admitted *inFlightCommand) {
	controller, windowBytes := c.session.controller, max(len(c.Encoded), minCommandBytes)
	if admitted.isExtra {
		controller.scheduler.updateClient(c.session, func(sender *client) { sender.addStrike(time.Now(), false) })
	} else { // This keeps a chain of first proposals ahead of all junk and extra proposals of the same class.
		controller.scheduler.refundSubmission(c.session, c.estimateCost())
	}
	controller.scheduler.addInFlightBytes(windowBytes)
	controller.replica.Submit(c.Command, func(outcome tournament.Outcome) {
		controller.inFlight.removeCommand(admitted)
		controller.scheduler.addInFlightBytes(-windowBytes)
		if outcome.Err == nil && !outcome.IsRetry && !admitted.isExtra {
			controller.scheduler.updateClient(c.session, func(sender *client) { sender.creditEffect(c.isProof()) })
		}
		c.finish(outcome)
	})
	admitted.isSubmitted.Store(true)
}

func (c *candidate) finish(outcome tournament.Outcome) {
	if outcome.IsRetry || outcome.Err != nil && !protocol.GetReason(outcome.Err).IsRetryable() {
		c.session.RecordJunk()
	}
	c.session.controller.metrics.countOutcome(outcome)
	c.done(outcome)
}
