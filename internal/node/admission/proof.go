package admission

import (
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

const (
	receiptCacheCapacity = 4 * protocol.MaxSegmentCount
	// maxViewCost bounds the time for which a check of targets delays the state machine.
	maxViewCost = MaxJobCost / 2
)

// verifyProof verifies a proof's receipts. A validity proof that the state already answers with its first result
// or with invalid_receipt gets that answer without them. Every other rejection ranks after invalid_receipt.
func (c *candidate) verifyProof() {
	if c.ProveFault != nil {
		c.verifyReceipts([]protocol.Receipt{c.ProveFault.Receipt})
		return
	}
	var outcome tournament.Outcome
	switch err := c.session.controller.replica.ViewMachine(func(machine *tournament.Machine) { outcome = machine.Check(c.Command) }); {
	case err != nil:
		c.finish(tournament.Outcome{Err: err})
	case outcome.IsRetry:
		c.finish(outcome)
	case protocol.GetReason(outcome.Err) == protocol.ReasonInvalidReceipt:
		c.confirmRejection(outcome.Err, c.verifyProof)
	default:
		c.verifyReceipts(c.ProveValidity.Receipts)
	}
}

// verifyReceipts works in short jobs and stops at the first invalid receipt. Valid receipts are cached, so a sender
// without an executor's key causes one recovery per proof, however long the proof is.
func (c *candidate) verifyReceipts(receipts []protocol.Receipt) {
	controller := c.session.controller
	var cost Cost
	var err error
	for ; len(receipts) > 0 && err == nil && cost < MaxJobCost; receipts = receipts[1:] {
		if _, isCached := controller.verifiedReceipts.Get(receipts[0]); isCached {
			continue
		}
		cost += CostSignature
		if err = controller.domain.VerifyReceipt(&receipts[0]); err == nil {
			controller.verifiedReceipts.Add(receipts[0], struct{}{})
		}
	}
	controller.scheduler.chargeSession(c.session, submissionWork, cost)
	switch {
	case err != nil:
		c.finish(tournament.Outcome{Err: err})
	case len(receipts) > 0:
		c.schedule(CostRequest, func() { c.verifyReceipts(receipts) })
	default:
		c.checkState()
	}
}

// checkTargets looks for one target that the fault proof convicts, in one job per chunk of targets.
func (c *candidate) checkTargets(targets []protocol.Hash) {
	targetCost := EstimateClaimRead(c.session.controller.domain.SegmentCount())
	chunkLength := min(len(targets), max(1, int(maxViewCost/targetCost)))
	suspects, err := c.filterTargets(targets[:chunkLength])
	if err != nil {
		c.finish(tournament.Outcome{Err: err})
		return
	}
	chunk := c.Command
	chunk.Submission = &protocol.Submission{Sender: c.Sender, ProveFault: &protocol.ProveFault{Receipt: c.ProveFault.Receipt, Targets: suspects}}
	rejection := c.tryAdmit(chunk)
	if rejection == nil {
		return
	}
	c.session.controller.scheduler.chargeSession(c.session, submissionWork, Cost(chunkLength)*targetCost)
	if protocol.GetReason(rejection) == protocol.ReasonNoFault && chunkLength < len(targets) {
		c.schedule(CostRequest, func() { c.checkTargets(targets[chunkLength:]) })
	} else {
		c.confirmRejection(rejection, c.checkState)
	}
}

// filterTargets drops the targets that the receipt contradicts under no parent. It reads their checkpoints outside a
// view, so a padded list does not delay the state machine.
func (c *candidate) filterTargets(targets []protocol.Hash) (suspects []protocol.Hash, err error) {
	receipt := &c.ProveFault.Receipt
	err = c.session.controller.replica.ReadArchive(func(archive tournament.Archive) {
		for _, id := range targets {
			if receipt.Contradicts(receipt.PreRoot, archive.GetCheckpoints(id)) {
				suspects = append(suspects, id)
			}
		}
	})
	return suspects, err
}
