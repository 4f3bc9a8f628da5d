package precheck

import (
	"time"

	"arbiter/internal/node/admission/cost"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// candidate is a submission on its way to the log. One step owns it at a time, and schedules the next or finishes it.
type candidate struct {
	tournament.Command
	checker *Checker
	origin  Origin
	order   *reorderBuffer
	waiting *waitingSet
	done    func(tournament.Outcome)

	chargedCost time.Duration
	// hasPassedBarrier is set once the local state is recent enough for a rejection to be final.
	hasPassedBarrier bool
	// isWaiting is set while the candidate is in waiting.
	isWaiting bool
}

func (c *candidate) schedule(estimate time.Duration, step func()) {
	c.chargedCost += estimate
	c.origin.Schedule(estimate, step)
}

func (c *candidate) scheduleInOrder(step func()) {
	slot := c.order.takeSlot()
	c.schedule(cost.StoreRead, func() { c.order.runInOrder(slot, step) })
}

func (c *candidate) charge(extra time.Duration) {
	c.chargedCost += extra
	c.origin.Charge(extra)
}

// verifySender returns the candidate's next step.
func (c *candidate) verifySender() (step func()) {
	c.Identified = c.checker.domain.ComputeHashes(c.Submission)
	switch err := c.checker.domain.VerifySignature(c.Identified); {
	case err != nil:
		return func() { c.fail(err) }
	case c.ProveFault != nil || c.ProveValidity != nil:
		return func() { c.schedule(cost.StoreRead, c.verifyProof) }
	case c.Governance != nil:
		return func() { c.scheduleGovernorRecovery(c.Governance.Signatures) }
	}
	return c.checkState
}

// scheduleGovernorRecovery recovers the signers of a governance action in short jobs.
func (c *candidate) scheduleGovernorRecovery(signatures []protocol.Signature) {
	chunk := *c.Governance
	chunk.Signatures = signatures[:min(len(signatures), int(cost.MaxJob/cost.Signature))]
	estimate := cost.Multiply(len(chunk.Signatures), cost.Signature) + cost.Multiply(len(c.Encoded), cost.RawByte)
	c.schedule(estimate, func() {
		signers, err := c.checker.domain.RecoverGovernanceSigners(&chunk)
		c.Cosigners = protocol.AppendMissing(c.Cosigners, signers...)
		switch remaining := signatures[len(chunk.Signatures):]; {
		case err != nil:
			c.fail(err)
		case len(remaining) > 0:
			c.scheduleGovernorRecovery(remaining)
		default:
			c.checkState()
		}
	})
}

func (c *candidate) checkState() {
	if c.ProveFault != nil {
		c.checkTargets(c.ProveFault.Targets)
		return
	}
	rejection := c.tryAdmit(c.Command)
	if rejection == nil {
		return
	}
	c.waiting.addCandidate(c)
	if !c.hasPassedBarrier || !c.waiting.deferSuccessor(c) {
		c.confirmRejection(rejection, c.checkState)
	}
}

// tryAdmit checks command, which stands for the candidate, against the state and the commands in flight.
// It returns the state's rejection, or nil if it has finished, deferred or replicated the candidate.
func (c *candidate) tryAdmit(command tournament.Command) (rejection error) {
	inFlight := c.checker.inFlight
	var outcome tournament.Outcome
	var admitted *inFlightCommand
	var isDeferred bool
	// No entry is applied during the view, so each earlier command is either in the state or still in flight.
	err := c.checker.replica.ViewMachine(func(machine *tournament.Machine) {
		outcome = machine.Check(command)
		if !outcome.IsRetry {
			admitted, isDeferred = inFlight.admitCandidate(machine, c, outcome.Err)
		}
	})
	switch {
	case isDeferred:
		c.waiting.addCandidate(c)
	case err != nil:
		if admitted != nil {
			inFlight.removeCommand(admitted)
		}
		c.fail(err)
	case admitted != nil:
		c.replicate(admitted)
	case outcome.IsRetry:
		c.answerRetry(outcome, c.checkState)
	case outcome.IsWithheld:
		c.answerWithheld(outcome)
	default:
		return outcome.Err
	}
	return nil
}

// answerRetry returns the first result. That of a seal or a proof holds only until a revocation undoes it.
func (c *candidate) answerRetry(outcome tournament.Outcome, check func()) {
	if c.Seal == nil && c.ProveFault == nil && c.ProveValidity == nil {
		c.setOutcome(outcome)
		return
	}
	c.confirmOutcome(outcome, check)
}

// answerWithheld lets a few proposals enter the log nevertheless. Arbiter time stands still in an idle cluster, so
// their rejections would otherwise never become final.
func (c *candidate) answerWithheld(outcome tournament.Outcome) {
	if c.Propose != nil && c.hasPassedBarrier && c.checker.withheldEntries.Allow() {
		c.waiting.removeCandidate(c)
		c.checker.replica.Submit(c.Command, c.setOutcome)
		return
	}
	c.confirmOutcome(outcome, c.checkState)
}

func (c *candidate) confirmRejection(rejection error, check func()) {
	c.confirmOutcome(tournament.Outcome{Err: rejection}, check)
}

// confirmOutcome repeats a check behind a read barrier, because the local state may lag.
func (c *candidate) confirmOutcome(outcome tournament.Outcome, check func()) {
	if c.hasPassedBarrier {
		c.setOutcome(outcome)
		return
	}
	c.origin.AfterBarrier(func(err error) {
		if err != nil {
			c.fail(err)
			return
		}
		c.hasPassedBarrier = true
		c.scheduleInOrder(check)
	})
}

func (c *candidate) replicate(admitted *inFlightCommand) {
	c.waiting.removeCandidate(c)
	c.origin.RecordAdmission(Admission{
		Sender: c.Sender, IsExtra: admitted.isExtra, Cost: c.chargedCost, ByteCount: len(c.Encoded),
	})
	c.checker.replica.Submit(c.Command, func(outcome tournament.Outcome) {
		c.checker.inFlight.removeCommand(admitted)
		c.setOutcome(outcome)
	})
	admitted.isSubmitted.Store(true)
}

func (c *candidate) fail(err error) { c.setOutcome(tournament.Outcome{Err: err}) }

func (c *candidate) setOutcome(outcome tournament.Outcome) {
	c.waiting.removeCandidate(c)
	c.origin.RecordOutcome(c.Submission, outcome)
	c.done(outcome)
}
